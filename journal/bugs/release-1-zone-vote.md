# A release 1 coordinator agreed with every node's time zone rules

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

Found by an independent model tester, by reading.

- **Symptom.** Between the upgrade of the nodes and that of the coordinators, two nodes with different
  `tzdata` stored one local time as two events.
- **Cause.** Release 1 cannot report its rules, and counted as agreeing so that writes would continue.
- **Fix.** Nodes answer the same call, and those of the first three shards vote while such a coordinator
  exists. With only the first shard's replicas, its outage stopped local times on every shard.
- **Cost.** In that phase, a node's first use of a zone needs most of those nodes. A node of an older release
  still counts as agreeing: it cannot vote either, and refusing would stop local times during an upgrade.
- **Tests.** `test_nodes_vote_for_coordinators_of_release_1`, `test_voting_nodes_outlast_the_outage_of_one_shard`.
- **Second tester.** With two shards, the outage of one took half of the votes, and stopped local times on the other.
  Letting half suffice would let two halves accept different offsets. An event has one shard, so now that shard's
  replicas vote, and the events of a shard without a majority are `unsaved`. The first shards still decide for time
  buckets. In that phase each node asks every other once for a zone
  (`test_local_times_are_saved_while_half_of_the_voting_nodes_are_down`).
- **Third tester.** One release 1 replica gave a majority to both of two upgraded nodes with different `tzdata`. Its
  abstention now counts only if no replica of any shard is known to disagree, so both refuse the disputed times
  (`test_release_1_replica_decides_no_dispute`).
- **Fourth tester.** A node whose call to the other had failed did not know of the dispute, so both counted the abstention.
  A retry would only shorten that interval. An abstention now also needs the agreement of most upgraded nodes, spare ones
  included, and the lowest node id breaks a tie (`test_local_time_is_stored_once_after_a_failed_vote_call`). The test no
  longer expects a 200 from the node that loses the tie, and also sends the disputed time during the pauses.
- **Cost of that rule.** While half of the upgraded nodes are down, such as the first of two, a node's first use of a zone
  can get a 503 for the shards that need an abstention.
- **Cached votes.** A lead said that a vote outlives its node's restart with other `tzdata`. Votes are kept by incarnation,
  so it lasts only until the topology with the new registration arrives
  (`test_vote_of_a_node_is_discarded_when_it_restarts_with_other_tzdata`). A write in that interval is stored as it
  would have been just before the restart. Its resend is the known issue of a `tzdata` update before cluster version 3,
  which no vote can prevent.
- **Left in release 3.** A fifth tester showed that the majority changes as nodes are upgraded, so a later node can win the tie against
  one that has stored the time (`test_local_time_is_stored_once_if_the_first_upgraded_node_is_paused`). Without a tie breaker,
  two later nodes would still outvote it: only a record of the used offsets helps, which release 1 coordinators cannot keep.
  `test_local_time_is_saved_while_one_of_two_upgraded_nodes_is_down` shows the rule's cost.
