# Writes stopped whenever insert merges did

- **Found by:** an independent model tester.
- **Symptom:** One follower's slow part syncs or reads stopped writes for 13 s, and large merges of four
  shards on one node for up to 17 s. `status` had no problem.
- **Cause:** Only segment syncs were timed, so a slow merger or checker kept its role. All merges shared
  four threads.
- **Fix:** A follower that spends 1.5 s on writing or checking an insert merge is degraded until it
  finishes, and the merger then also asks the next checker. Other merges and their checks have their own
  lane. `status` names the node, and a full backlog beside a stall is an outage.
- **Cost:** Up to four more threads, at low priority.
- **Tests:** `test_follower_with_a_hung_merge_is_reported_and_stops_on_a_signal`,
  `ClusterHealthTest.StalledMergeIsAnOutageOnceTheBacklogIsFull`,
  `test_tier_merges_have_their_own_threads`.
