# A resumed restore inserted the rest of its day

- **Found:** While the attach was designed.
- **Symptom:** After a crash, the other parts of the interrupted day took the write path, at a tenth of the rate.
- **Cause:** The parts that the earlier task had attached counted as another source's, and so occupied their day.
- **Fix:** A part of the shard with the row count, the digest and the times of a whole part of the backup shares no row with the backup's other parts, and so occupies nothing.
  A list in the checkpoint was rejected, because it would lack the parts attached after it.
- **Test:** `ResumedAttachTest`, and `test_resumed_restore_attaches_the_rest_of_the_day`.
- **Cost:** A resumed task reads the backup's manifests twice. The up to 32 parts after the checkpoint are still checked row by row.
- **Open:** A part that was merged since, or whose rows a rewrite has changed, still occupies its times: `test_resumed_restore_attaches_beside_a_rewritten_part`.
