# A node with a failed disk or port was never replaced

- **Found by:** an independent model tester.
- **Symptom:** It was never rebuilt, was chosen as a spare, and its replacement waited for a move that
  waited for it.
- **Cause:** Operations knew only one failure, the absence of heartbeats.
- **Fix:** Their view counts a node with a failed disk or an unreachable address as down, so every rule
  for a dead node applies. The evacuation of a full disk is urgent too, and a replica that lacks parts
  on a full disk no longer counts toward a move's redundancy.
- **Regression:** The first version also dropped such a node's reports. An independent model tester showed
  that a last copy on a read-only disk could then be neither moved nor backed up. The reports now stay.
- **Tests:** `FaultyNodeTest`, `test_node_that_cannot_read_its_disk_is_reported_and_rebuilt`.
  It also took one caller's word that a node was unreachable, so one cut link made two nodes down. Two
  callers must now agree, and a node that can call no other is down too.
