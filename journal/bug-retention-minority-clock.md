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
- **Open:** That node cannot check the regular advance, or a `set` if its own clock is among the fast ones: older
  releases report their clocks only to the appender.
