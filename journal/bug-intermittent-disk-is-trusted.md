# A disk that hung most of the time was never rebuilt

- **Found:** By an independent model tester.
- **Symptom:** Syncs took 12 s, except for 2 s in every 16. The node was never rebuilt, and `safe-to-stop`
  counted on it in each gap.
- **Cause:** One timely probe cleared the error, which restarted the rebuild delay.
- **Fix:** After a second hang within a minute, the node reports a failed disk until its probes have succeeded
  for 30 s. Its replicas still use the disk as soon as it works, so no quorum waits for that.
- **Cost:** Such a disk is `disk_failed` for 30 s longer. The first gap is still trusted.
- **Test:** `DiskProbeTest`.
