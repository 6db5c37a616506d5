# Latest depended on one node's clock

- **Found:** By an independent model tester.
- **Symptom:** Through a node whose clock was an hour behind, `latest` omitted writes that the token
  covered.
- **Cause:** The default `to` came from the wall clock of the gateway.
- **Fix:** A periodic sync reply carries the median of the nodes' clocks once most have reported. A node
  uses it instead of its own time, and advances it with its monotonic clock.
- **Cost:** Three fields in the reply.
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
- **Fourth cause:** With wrong clocks on the coordinators and two of five nodes, and two nodes down, a new run with a
  right clock adopted the provisional time. Those reports mirror the ones of a single wrong node, so a provisional time
  now needs all reports to agree. The cost is a 503 in the mirrored case too
  (`test_new_run_does_not_adopt_the_time_of_the_coordinators_and_a_minority`).
- **Older appenders:** The upgraded nodes now ask each other for their clocks, and apply the same two rules. Older nodes
  reveal theirs only through a dry run of `retention set`: its cutoff gives the lower of the appender's clock and the
  running nodes' median. That time must agree too. It is not adopted, since a fast node beside a right appender gets the
  same answer as a right node beside a slow one. So without a median of upgraded nodes, a wrong clock gives a 503. Each
  upgraded node makes up to 33 calls a second, and a dry run a minute (`test_older_appender_clocks.py`).
- **Regression of that:** An independent model tester got a 503 with right clocks. The dry run returned the time with which
  upgraded nodes hold the cutoff. That value is now ignored, so only the upgraded nodes' clocks are compared meanwhile
  (`test_held_cutoff_is_no_conflict_between_right_clocks`).
- **No fix:** If every clock that a node can compare has the same error, its inputs equal those of a right cluster at
  another time (`test_latest_ignores_a_slow_clock_that_release_2_coordinators_share`).
