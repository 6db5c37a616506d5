# `--follow` reads another writer's `scans.2.log`

Found by an independent model tester. Open.

- **Symptom.** Its events are stored with the mapping and the time zone of `scans.log`. Release 4.0 did not read such names.
- **Cause.** A number before the extension counts as a rotation by the name alone.
- **Failed fix.** It counted only once a file of this log had had such a name. Another tester showed that this skipped the log's own rotations silently, so it is reverted. See [followed-file-identity.md](../followed-file-identity.md).
- **Tests.** The expected failure `test_numbered_log_of_another_writer_is_not_read`, and `test_first_numbered_rotation_of_an_empty_file_is_read` for the fix's loss.
