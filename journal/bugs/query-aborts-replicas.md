# One query aborted every replica

- **Found:** By an independent model tester.
- **Symptom:** Without the `C.UTF-8` locale, without a free descriptor, or at a limit on threads, a valid
  query ended each replica that the failover took it to.
- **Cause:** The locale and the threads were acquired at their first use, and nothing caught the
  exception.
- **Fix:** Letter case folds by a built-in table. Each lane gets one thread with the first job of the
  process, and a failed start leaves the jobs queued. An exception in a read job becomes an error. Write
  jobs still end the process, since they may have changed state.
- **Cost:** One idle thread for each lane.
- **Test:** `ThreadLimitTest`, `LetterCaseTest`, `ExceptionOfAJobBecomesAnError`.
