# Contended CPUs doubled the wait for a paused writer

- **Found:** An independent model tester, as a regression against release 4.0.
- **Symptom:** Beside four busy loops on four CPUs, a paused writer delayed writes by 540 to 820 ms, against 235 to 335.
- **Cause:** The probe's delay and its timeout each grew by 200 ms at the first contention, even if every call was fast.
- **Fix:** Each grows by the usual upper latency of the calls to that peer, from 70 to 200 ms. A peer without a recent call gets 200.
- **Test:** `ContendedCpusBarelyDelayTheDetectionOfAFastServersPause`. The test of the upper bound now starts with a slow call.
- **Cost:** On contended CPUs, a fast peer that stalls for 315 to 575 ms is suspected again.
