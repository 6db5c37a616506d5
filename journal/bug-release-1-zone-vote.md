# A release 1 coordinator agreed with every node's time zone rules

Found by an independent model tester, by reading.

- **Symptom.** Between the upgrade of the nodes and that of the coordinators, two nodes with different
  `tzdata` stored one local time as two events.
- **Cause.** Release 1 cannot report its rules, and counted as agreeing so that writes would continue.
- **Fix.** Nodes answer the same call, and a replica of the first shard votes for each such coordinator.
- **Cost.** In that phase, a node's first use of a zone needs two of those replicas. A node of an older release
  still counts as agreeing: it cannot vote either, and refusing would stop local times during an upgrade.
- **Test.** `test_nodes_vote_for_coordinators_of_release_1`.
