# A minority of fast clocks expired live events

- **Found by:** an independent model tester.
- **Symptom:** After a takeover with one fast node and fast coordinators, the cutoff jumped ahead;
  `retention set` moved it 370 days into the future.
- **Cause:** The time was the median of the nodes that had reported to this appender, which may be one.
- **Fix:** The time is the one that more than half of all nodes have reached, and a silent node has
  reached none. The refusal is kResourceExhausted between processes, because kUnavailable makes a
  forwarding coordinator take over.
- **Cost:** Nothing expires, and no duration can be set, while half of the nodes are down. An older
  appender keeps its rule.
- **Test:** `RetentionDriverTest.CutoffNeedsTheClocksOfAMajorityOfAllNodes`.
