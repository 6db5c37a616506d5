# The checkers missed several kinds of fault

- **Found by:** independent model testers, whose finds had passed every test.
- **Symptom:** No check noticed new events that counted as duplicates, a node that refused every write beside a
  hung disk, a staleness bound of 60 s, or the removal of its margin for clock drift.
- **Cause:** The history checker bounded `inserted` only from above, and a shard counted as served if any node
  served it. No random fault lasted, or cut a replica off from both its peers and the coordinators.
- **Fix:** The rules `new_event_counted_as_duplicate` and `refused_with_quorum`; both fail on release 2. Random
  faults now also run beside a hung, unreadable or cut-off node, and another test stops whatever `safe-to-stop`
  approves. The simulator runs `accept-loss`, and reads at the staleness bound from a replica with a slow clock.
- **Wrong guesses:** A wholly isolated node refuses reads as a gateway, which hides its replica's bound, so it
  must keep its links to other shards. The injected hang of reads also blocked `RWF_NOWAIT` reads, and with them
  the event loop, which no real disk does.
- **Tests:** `test_write_counts.py`, `test_random_lasting_faults.py`, `simulator_detects_no_drift_margin`.
  `NameGuardTest` and `InterruptedEpochTest` cover two earlier fixes that had no test.
