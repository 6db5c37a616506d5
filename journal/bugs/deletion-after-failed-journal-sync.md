# `recover` reported a loss that was none

An independent model tester found it. Journal syncs hung or failed during a merge, power and etcd were lost,
and `recover` named parts without an intact copy, whose events were all in the merge's output.

**Cause.** The inputs were deleted whatever the outcome of the sync, so the journal still listed them.

**Fix.** They are deleted after a failed sync only if the disk is full. **Cost.** They stay while syncs fail.

**Left.** Release 1 deletes before it syncs, and its journal then looks exactly like a deleted file. No reader
can fix that. Its parts name no inputs, and a row digest is a sum, so an unlisted output proves nothing about
one input unless all the others are known. Those that the lost journal entries added are not. So the same disks
result from a merge of the missing part, and from its deletion beside a merge of other parts.

**Test.** `test_merged_part_outlasts_a_journal_sync_that_hangs`.
