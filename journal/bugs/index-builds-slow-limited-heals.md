# Index builds slowed a heal with a limited rate

- **Found:** An independent model tester.
- **Symptom:** A heal of 190 MB at 2 MiB/s took 106 s instead of 70.
- **Cause:** Builds and copies drew from one token bucket.
- **Fix:** Each has its own, at the pacer's rate. A strict priority for copies was rejected, because a seed of hours would stop the shipment directory.
- **Test:** `TransferPacerTest.IndexBuildDoesNotSlowALimitedCopy`.
- **Cost:** A node that does both has twice the floor, 32 MiB/s by default.
