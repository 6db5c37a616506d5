# Small requests held the event loop for tens of seconds

Found by an independent model tester.

- **Symptom.** One CSV request blocked a node for 31 s, and a burst of invalid batches for 90 s.
- **Cause.** A step was bounded by its bytes, but the marker cell was split once per column, and
  neither a rejection nor the column names of a rejected row were counted.
- **Fix.** The marker is parsed once per row. Both kinds of work count towards the step, so such a batch
  moves to the workers, where it is budgeted and can be cancelled; the names count towards the batch limit too.
- **Cost.** A batch with over 256 invalid events repeats its first step on a worker.
- **Tests.** `RejectionsEndAStep`, `ColumnNamesOfRejectedRowsCountTowardsTheLimits`.
