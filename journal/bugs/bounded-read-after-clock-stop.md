# A `bounded` read was 8 s old after a pause that stopped the monotonic clock

- **Found:** An independent model tester, in 16 of 16 reads.
- **Symptom:** The resumed replica had received no message, and answered as if no time had passed, although its wall clock had jumped.
- **Cause:** Freshness compared only monotonic times.
- **Fix:** A read needs a confirmation from after the last time at which the wall clock outran the monotonic one by 10 ms and 2%. Storing a wall time with each
  confirmation would not do: the reply to a request from before the pause is processed after it.
- **Test:** `ClockStopTest`.
- **Cost:** One reading of the wall clock for each read, and one sync after each forward step. If both clocks stop, no evidence exists.
