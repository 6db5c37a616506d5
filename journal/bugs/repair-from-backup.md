# The repair from a backup failed in silence

**Symptom.** An independent model tester found that a part that was copied into `parts/` healed
nothing if a directory check met the incomplete file, or if root owned it. `accept-loss` then
dropped its events.

**Cause.** The node quarantined the incomplete file, and remembered it as damaged until a restart.
It skipped a file that it could not open, without a message.

**Fix.** A file without a footer stays while a process has it open for writing, which a read lease
reveals. Only the owner can take a lease, so the verdict on a quarantined file that is still too
short is not kept either. An unusable file fails `verify` and `accept-loss`, by name. A file may
keep the name that it has in the backup.

**Cost.** None.

**Test.** `test_slow_copy_of_a_lost_part_heals_the_shard`,
`test_file_that_the_node_cannot_open_is_reported`, `FindsACopyThatWasCompletedInTheQuarantine`.
