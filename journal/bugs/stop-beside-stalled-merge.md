# `safe-to-stop` counted on a replica with a stalled merge

- **Found:** By an independent model tester.
- **Symptom:** One follower's part reads hung, and the stop of the other was approved. No merge found a checker,
  and writes failed once the backlog was full.
- **Cause:** The check ignored the stall in the replica's report.
- **Fix:** Such a replica does not count.
- **Cost:** A stop may also be refused while overload makes insert merges take over 1.5 s.
- **Follow-up:** The writer runs no merge; see `bug-hung-part-reads-are-unnoticed.md`.
- **Test:** `StopDoesNotCountOnAReplicaWithAStalledMerge`.
