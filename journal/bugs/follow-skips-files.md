# `ingest --follow` skipped rotated files, and stored parts of rows

Found by independent model testers.

- **Symptom.** Up to 200,000 of 300,011 events were missing, with exit code 0 and mostly no message: behind a symbolic link, with
  names such as `scans.1.jsonl`, with equal first 64 KiB, with a hole before compression, after a backup copy, after a rename
  during a stop, and after a transient range of NUL bytes. The rest of a CSV row was stored as another shipment. The command
  stalled on NFS and on preallocated files, and kept each replaced file open.
- **Cause.** Four tests of a file's identity, three of which compared only the first 64 KiB. Only the newest position could cause a
  warning. A finished file's position moved past its cut line. Nothing opened new files while batches waited.
- **Fix.** See [followed-file-identity.md](../followed-file-identity.md): it skips only text with the size and checksum of sent
  text, and reports a gap if text that it has seen and not finished is in no file.
- **Cost.** A restart reads the live file up to its position twice, and a rotation reads the rotated file once more. A lasting range of NUL
  bytes delays the later lines by 10 to 20 s. Unread files stay open during an outage, and keep their disk space. A gap gives exit code 1.
- **Test.** `FollowedLogModelTest`, `FollowedLogTest`, and `test_ingest_follow.py`.
