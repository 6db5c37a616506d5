# A working link between etcd members stayed `link_down`

- **Found by:** the random fault test, on a seed beyond CI's.
- **Symptom:** After a partition of etcd had healed, the cluster did not become healthy in two minutes.
  `safe-to-stop` refuses the third member in that state.
- **Cause:** etcd marks a peer inactive after any failed request, and active only for a new connection or a
  request outside its streams. One that had been sent during the partition timed out after the streams were back.
- **Fix:** A link that stays inactive for 30 s counts as working if its member receives as many link heartbeats
  as a member whose peers are all active. The first fix trusted either end's flag. But an end stays active when
  only its own messages are dropped: `safe-to-stop` then approved the leader, and 11 of 25 writes failed.
- **Cost:** A link that can be dialled in only one direction is `link_down`, although etcd can use it.
  The false problem still lasts 30 s, and while the third member is down. If both sides are in this
  state, a later cut of their link shows after up to a minute.
- **Tests:** `PeerLinksTest`, `test_etcd_link_that_only_one_end_calls_inactive_is_not_relied_on`. On real processes, with the connection of one such request dropped, the problem
  ended after 30 s while etcd kept the flag.
