# A healthy replica was `catching_up` during the replacement of its peer

- **Found:** By a failure of `test_replacement_of_a_healthy_node_is_never_degraded` on a busy machine.
- **Symptom:** "Degraded: 1 replica is catching up; 1 replica is seeding", without any fault.
- **Cause:** A promotion needs one confirmed link, so the link to a peer with a late heartbeat can still be
  unconfirmed. `ClusterHealth` attributed that link to the node that had started later, even if that was the peer, and
  never counted it as a part of the seeding.
- **Fix:** The link is attributed to the replica that joined later, by a start or a promotion. After a promotion it is
  `seeding`. Only links to ready replicas count, so that one restarted node makes no other replica unready.
- **Tests:** `PromotedReplicaIsSeedingUntilItsPeersHaveReachedIt`. With one peer paused for 1 s, 6 of 6 replacements
  were degraded before the fix, and 0 of 6 after it.
