# A rebuild alternated between two unreachable spares

- **Found by:** an independent model tester.
- **Symptom:** Two spares reached the coordinators but no node. A rebuild tried them in turn, 13 times
  in 75 s, and never took a third that worked.
- **Cause:** A node reports links only to the peers of its replicas, so the rollback of a move erased
  the evidence against its target.
- **Fix:** The appender remembers each run of a node that was lost, until no node is lost and no
  operation runs. Such a node is the last choice as a target.
- **Second tester:** If the third spare had been lost too, all three tied. The one whose loss is the oldest now
  comes first.
- **Third tester:** That order outranked the load, so after any outage of the spares a drain put every replica on
  one. Only losses as a move's target count now, by their number, until no lost node has a replica
  (`test_past_outage_of_the_spares_does_not_put_every_replica_on_one`).
- **Cost:** Each unreachable spare still costs one `rebuild_delay`, and again after a takeover.
- **Tests:** `test_rebuild_passes_over_two_spares_that_reach_no_replica`.
