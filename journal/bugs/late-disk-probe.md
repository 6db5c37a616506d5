# A very slow disk alternated between failed and ready

- **Found:** By an independent model tester.
- **Symptom:** A node whose syncs took 12 s was never rebuilt, and `safe-to-stop` counted it half of the time.
- **Cause:** A probe that had timed out cleared the error when it finally ended.
- **Fix:** Only a probe that ends in time clears it.
- **Cost:** A disk that recovers from a hang is ready a second later.
- **Test:** `DiskWhoseProbesEndLateStaysFailed`.
