# `recover` succeeded beside two old copies

A stated limit, which a review of the manual turned into a test. Both holders of a write were put back on older copies of
their directories, and etcd was erased. `recover` exited with 0 and one of two events.

**Cause.** It compared only the replicas with each other, although the coordinators still had the manifest in memory.

**Fix.** Each coordinator reports one entry for the last insert of each shard. If every replica answers and no journal
has reached that insert, some replica must have an intact copy of the part. Comparing versions alone would refuse
after a power loss, which can erase the journal entry but not the part.

**Cost.** One more call to each other coordinator. A shard with a release 1 node is not checked, because that release
cannot report a part that its journal lacks. Nor is one for which `--allow-absent` has accepted a missing replica.

**No fix** once the coordinators have restarted on a log without the write. Every byte then equals that of a cluster
which stopped before it. Inode numbers or birth times would reveal a copy of files, but not a snapshot of a volume,
and not whether the copy lacks anything.

**Tests.** `test_recover_notices_that_both_holders_are_old_copies`, `test_recover_restores_an_insert_that_no_journal_lists`.
