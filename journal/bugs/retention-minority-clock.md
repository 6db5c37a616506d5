# A minority of fast clocks expired live events

- **Found by:** an independent model tester.
- **Symptom:** After a takeover with one fast node and fast coordinators, the cutoff jumped ahead;
  `retention set` moved it 370 days into the future.
- **Cause:** The time was the median of the nodes that had reported to this appender, which may be one.
- **Fix:** The time is the one that more than half of all nodes have reached, and a silent node has
  reached none. The refusal is kResourceExhausted between processes, because kUnavailable makes a
  forwarding coordinator take over.
- **Cost:** Nothing expires, and no duration can be set, while half of the nodes are down.
- **Test:** `RetentionDriverTest.CutoffNeedsTheClocksOfAMajorityOfAllNodes`.
- **Older appenders:** They keep their rule. Before cluster version 3, an upgraded node refuses a `set` unless most
  nodes are up and the dry run is at most a minute ahead of its own time, and so also if its own clock is behind
  (`test_upgraded_node_refuses_the_cutoff_of_a_minority_of_clocks`).
- **Corrected heartbeats:** That check missed the regular advance, and a `set` through a fast node. Upgraded nodes now
  [compare their clocks](latest-uses-one-clock.md). If they are a majority, they report the time that a majority has
  reached. Otherwise, while so many nodes are down that the running median proves no majority, they report the time that
  holds the cutoff, and refuse a `set`. That pause is the cost (`test_older_appender_clocks.py`).
  A tester found that this also refused a longer duration; a change that does not raise the cutoff now passes.
- **No fix:** If the fast clocks of older nodes are most of the running ones, they are the median whatever the others
  report, and older replicas delete the parts (`test_minority_of_release_2_clocks_expires_nothing`). Nor does an upgraded
  process see a first `set` that an older node receives. Reporting a time of zero against that was rejected: with right
  clocks and one node down, it would set a cutoff in 1969.
