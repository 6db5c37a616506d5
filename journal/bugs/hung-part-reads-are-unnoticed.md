# A node whose part reads hung counted as healthy

- **Found:** By an independent model tester.
- **Symptom:** `safe-to-stop` counted on such a writer, no such node was rebuilt, and its replacement waited for an
  earlier move, which waited for the node. So did the replacement of a node whose syncs took 4 s.
- **Cause:** The disk probe read only its own file, and a writer runs no merge. Only the replacement of a node that
  was down or full went ahead of other moves.
- **Fix:** A second probe reads one block of each part file in turn, and a read of 5 s makes the disk unreliable. Its errors
  are ignored, since the scrub replaces a damaged file. The node still counts towards the quorum, as its syncs work.
  A drain or replacement also goes first if its node lacks parts, for which the other move would wait.
- **Regression:** The first fix reported a `disk_error`. An independent model tester showed that one hung file then gave
  a false outage and blocked the replacement of a dead peer.
- **Second cause:** The probe read only the first block. It now also reads a pseudorandom one. Since samples rarely reach a
  single bad block, every blocking read registers itself, and one of a part file that is pending for 5 s counts too.
- **Cost:** Two direct reads of 4 KiB a second, and two short locks for each blocking read.
- **Limit:** A block that hangs shows only once a request, a merge, the scrub or the probe reads it.
- **Tests:** `test_partial_disk_faults.py`, `ReplacesANodeThatLacksPartsBesideTheMoveThatWaitsForIt`.
