# `recover` stalled on a full holder although another replica had every event

**Status.** Both later cases are fixed with [pending parts](../pending-parts.md):
`test_recover_completes_beside_a_full_holder_of_merged_inserts`, `test_recover_uses_the_only_intact_copy_on_a_full_node`. A
full node of release 3 still stalls it (`test_recover_uses_the_only_copy_on_a_full_node_of_release_3` is expected to fail).

- **Found by:** an independent model tester.
- **Symptom:** One replica was down during writes. Both holders crashed, the disk of one filled up, and etcd lost its data.
  With all three running, `recover` exited with "no progress" and named the full disk. Nothing was lost: `recover` after
  freeing space, or `recover --force --allow-absent`, restored every event.
- **Cause:** `SkipFullNodes` omitted a full node only if the other replicas were current, or if its journals listed all its
  parts. After a crash they lack the last inserts, so the shard waited for a node without the space to quarantine them.
- **Fix:** The full node describes the parts that its journals lack. It is omitted if each has a verified copy on a node that
  is not full and restores all hashes of the part. Otherwise it takes part, as before.
- **Cost:** Two new RPC fields, which older releases ignore. A full node reads its segments once more while it is fenced.
- **Left in release 3:** The stall remains if such a part has no other copy, because it never committed, or because the other holder has
  merged it and reused the segment. The first looks like an acknowledged part whose other holder is an old copy. The second
  would need a proof from the other holder's journal, which was not built.
- **Tests:** `test_recover_completes_beside_a_full_holder_and_a_lagging_replica`, which rolls the journal back because a crash
  can also leave the open case, and `test_recover_waits_for_the_only_copy_of_an_unjournaled_part_on_a_full_node`. For the
  remaining case, `test_recover_completes_beside_a_full_holder_of_merged_inserts`.

An independent model tester also damaged the other holder's copy. `recover` then said that no running replica had an intact
one, and advised `--allow-data-loss`. Freeing space recovered every event. This case was left too.
