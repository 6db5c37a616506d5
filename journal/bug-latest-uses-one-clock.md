# Latest depended on one node's clock

- **Found:** By an independent model tester.
- **Symptom:** Through a node whose clock was an hour behind, `latest` omitted writes that the token
  covered.
- **Cause:** The default `to` came from the wall clock of the gateway.
- **Fix:** A periodic sync reply carries the median of the nodes' clocks once most have reported. A node
  uses it instead of its own time, and advances it with its monotonic clock.
- **Cost:** Three fields in the reply. Under an older coordinator, a node has only its own clock.
- **Test:** `test_latest_clock.py`.
- **Second cause:** Another tester stopped one of three nodes. The median of two clocks was a range that
  held the wrong one. The coordinator's clock now decides between the two middle values. The reply to a
  registration carries the median too, since a restarted node used its own clock for about 0.1 s.
- **Third cause:** A third tester restarted the node while half of the nodes were down, so no median came.
  The coordinator then sends its own clock if half of the reporting nodes, the registering one included,
  agree within a minute. Otherwise `latest` without `to` gets a 503. A median of the few was rejected: most of
  them may be the wrong minority. The cost is that refusal, also if only the coordinator's clock is wrong.
- **Regression of that:** With two reports, one from the coordinator's own wrong host, a node with a right clock
  adopted the wrong one. So it did with two wrong clocks among three reports of five nodes. A median is now sent
  only if the absent clocks could not move it by over a minute, and a provisional time needs more than half of the
  reports. A running node keeps its last median, and a new run refuses
  (`test_absent_nodes_do_not_let_a_minority_of_clocks_decide`).
