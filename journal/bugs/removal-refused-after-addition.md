# `replica remove` was refused after `replica add --wait`

- **Found by:** an independent model tester.
- **Symptom:** A quarter of the documented moves stopped with four replicas.
- **Cause:** The addition ended at the promotion, before the new replica had reported that it was
  complete.
- **Fix:** It ends at that report.
- **Tests:** `SchedulerTest.AdditionEndsOnceTheNewReplicaIsComplete`.
