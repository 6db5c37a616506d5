# A hung backup directory blocked all others

- **Found by:** an independent model tester.
- **Symptom:** A backup to a working file system copied nothing in 75 s.
- **Cause:** All directories shared eight threads, and a call that has timed out keeps its thread.
- **Fix:** Each directory has its own queue, and at most eight of the lane's 64 threads.
- **Cost:** Up to 56 more threads, started on demand. Eight hung directories still block the lane.
- **Test:** `LimitedWorkerPoolTest.HungJobsTakeALimitedNumberOfThreads`.
