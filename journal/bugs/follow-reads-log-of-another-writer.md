# `--follow` read another writer's `scans.2.log`

Found by an independent model tester.

- **Symptom.** Its events were stored with the mapping and the time zone of `scans.log`. Release 4.0 did not read such names.
- **Cause.** A number before the extension counted as a rotation by the name alone.
- **Fix.** It counts only once a file of this log has had such a name. See [followed-file-identity.md](../followed-file-identity.md).
- **Cost.** One more member in a checkpoint. The first such file is a gap. So is a log's first rotation, if that copies lines of which the command has seen none; it is read at the next one.
- **Test.** `NumberedFileIsReadOnlyIfTheLogHasHadSuchAName`, `test_numbered_log_of_another_writer_is_not_read`.
