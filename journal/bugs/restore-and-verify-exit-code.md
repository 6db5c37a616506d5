# `quarantine restore` and `verify` exited with 0 after part of their job

**Symptom.** An independent model tester found that `restore` reported "0 unreadable" for an entry
with I/O errors and for a truncated one, and that `verify --shard` skipped half of a shard that was
split twice.

**Cause.** The job dropped the I/O error, and the command took a lower bound for a count. The
topology has only the direct predecessors of a shard, and any one successor sufficed.

**Fix.** The I/O error is the failure of the job, and an entry without a footer exits with 1. If the
direct successors do not cover the shard, `verify` reads every later shard that came from a split or
a merge.

**Cost.** Such a verification may read more shards than it needs to.

**Test.** `RestoreFailsForAnUnreadableEntry`, `test_foreign_entry_is_restored_only_with_the_flag`,
`test_verify_follows_two_splits`.
