# `recover` succeeded beside an emptied holder, or a damaged part

**Status.** With [pending parts](../pending-parts.md), the test of the absent holder passes. Two holders on old copies, with
no other record of the write, are a [limit](../../docs/guarantees.md#limits).

An independent model tester found both. With one holder of a write emptied and the other on an old copy,
`recover` exited with 0 without the write. It also did so if every copy of a part was damaged, unless a
restore happened to read it.

**Cause.** Only an absent replica made it ask whether the others are current. A part of which every
replica has a file entered the manifest unread.

**Fix.** An emptied replica needs the same evidence as an absent one, or `--allow-absent`. It may also have
been the only one to know of a new replica, so every other node must answer. Once the shards serve again,
`recover` reads one copy of each part, and exits with 1 if a live part has none. Reading them before the
new log is written would keep the cluster down for that time.

**Cost.** After a power loss, a lost disk needs the flag. The command returns later: each node reads a third
of its parts. That was not measured at full size.

A release 1 replica [needed a second fix](recover-trusts-release-1-copy.md).

**No fix.** If both holders are old copies, or the other one is an absent node that joined while every
answering replica was cut off, the answers equal those of a cluster that never had the write.
`test_recover_notices_an_absent_holder_that_no_answering_node_knows` shows the second case, and was expected to fail.

**Tests.** `test_recover_notices_an_emptied_holder_beside_an_old_copy`,
`EmptiedReplicaNeedsCurrentPeersAndAnAnswerOfEveryNode`, `test_recover_fails_for_a_damaged_part_that_no_restore_reads`.
