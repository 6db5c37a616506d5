# A late request recreated a lock in a bucket

Found by an independent model tester.

- **Symptom.** `backup prune` exited with 0, and the next backup waited for its lock for good. A backup's lock could block `prune` likewise.
- **Cause.** A lock was a plain PUT. Its first attempt timed out, and the bucket applied it after the lock's removal.
- **Fix.** A lock is a multipart upload, which completes at most once. A late initiation leaves only an upload without bytes.
- **Open.** A tester found that the job which creates a backup's lock outlives a cancellation, and can create it after the abort. That blocks only `prune`.
  No fix was tried, for lack of time: `test_backup_that_is_cancelled_before_its_lock_leaves_none`.
- **Cost.** Three requests for a lock instead of one.
- **Test.** `test_repeated_lock_requests_create_no_lock`, `test_delayed_lock_request_of_a_prune_blocks_no_backup`.
