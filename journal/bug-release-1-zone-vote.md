# A release 1 coordinator agreed with every node's time zone rules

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
  (`test_release_1_replica_decides_no_dispute`). A node whose call to the other has failed does not know of the dispute
  until a later batch has repeated the call. It can then store a resent time twice, like any `tzdata` update before
  cluster version 3. Waiting for every repetition would delay each batch by 2 s beside one paused node.
- **Open.** A fourth tester showed that duplicate 10 s after two short pauses, in a healthy cluster: `was_called` ends the
  wait for the retry, however old the failure is (`test_local_time_is_stored_once_after_a_failed_vote_call`). No fix was
  tried, for lack of time. A retry in the background would shorten the interval.
