# A cancelled backup in a bucket became the latest, without its manifests

- **Found by:** an independent model tester.
- **Symptom:** The operation was `cancelled` without an error, and `restore` then failed with 0 of 100 events.
- **Cause:** The abort took the absence of both the upload and the descriptor as final, and removed the manifests. The
  bucket had accepted the completion, and showed the object later.
- **Fix:** In a bucket, the manifests and the release marker stay until a later backup is complete, and the operation
  says that the backup may be complete. If a deletion removes the manifests first, the marker hides the late descriptor.
  Completing the backup instead was rejected: the second attempt joins the hung first one.
- **Test:** `test_descriptor_that_appears_after_a_cancellation_breaks_no_restore`.
- **Cost:** A few small objects remain until the next backup. A descriptor that appears only after that is listed as a
  damaged backup, but not as the latest.
- **Regression:** A tester found that `prune --keep=1` counted the hidden descriptor as the kept backup, and deleted the good
  one. It now counts only restorable backups.
