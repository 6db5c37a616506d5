# `--follow` read another writer's `scans.2.log`

Found by an independent model tester.

- **Symptom.** Its events were stored with the mapping and the time zone of `scans.log`. Release 4.0 did not read such names.
- **Cause.** A number before the extension counted as a rotation by the name alone.
- **Failed fix.** It counted only once a file of this log had had such a name. Another tester showed that this skipped the log's own rotations silently.
- **Fix.** The same rule with more evidence, and each withheld file that may be a rotation is a gap. See [followed-file-identity.md](../followed-file-identity.md).
- **A second tester** showed false evidence from a `sep=` line and from a `copytruncate` to `scans.log.1`, both fixed (`CopyTruncationAndACommonHeaderAdmitNoOtherWriter`).
- **Open.** The other log is still read, from then on, beside a compressed file with such a name, with an equal first record, or if it first appears while a file of this log is missing, or during a stop of a log that has had no record.
  `test_numbered_log_beside_a_compressed_one_is_not_read` is expected to fail.
- **Cost.** Two optional members in a checkpoint. Each name of another writer is one gap. So is a first numbered rotation that a running command has not seen at all, or that overwrites a file in place. It is read once another has evidence, after later lines.
- **Tests.** `test_numbered_log_of_another_writer_is_not_read`, `NumberedLogOfAnotherWriterIsOneGap`, `EachNumberedRotationWithoutEvidenceIsAGapUntilOneHasIt`, and `test_first_numbered_rotation_of_an_empty_file_is_read` for the first fix's loss.
