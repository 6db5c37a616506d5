# The simulator read beyond its list of nodes

- **Found:** By seed 18 of `simulator_sanitized_seeds`, after product changes had altered its schedule.
- **Cause:** The scenario draws the index of the node that may be damaged, and nodes can leave the list afterwards. Index 5
  met a list of four.
- **Fix:** Such an index selects the last node. No seed, fault rate or check has changed.
