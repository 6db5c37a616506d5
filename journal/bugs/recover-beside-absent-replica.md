# `recover` succeeded without acknowledged events

A stated limit, which an independent model tester reproduced. With one holder absent and the other on an
old copy, `recover` exited with 0 and a token read lacked 500 events. With every copy of a part damaged,
it ended in "no progress".

**Cause.** An old copy looks like a node that stopped earlier. Parts that all replicas have are not read.

**Fix.** Beside an absent replica, each answering one must have caught up in its present run, and have seen
a record beyond the head of the log that is replaced. Otherwise `recover` names the node, waits, and needs
`--allow-absent`. A restore that a damaged part blocks now names the part and the way out; reading every
part beforehand would take hours.

**Cost.** After a power loss, or a `recover` that had restarted the nodes, an absent node needs the flag.

[A later fix](recover-beside-emptied-replica.md) covers an emptied holder, and reads the other parts.

**Tests.** `test_late_replica_inserts_its_rows_without_an_operator`,
`test_running_replicas_show_that_they_are_current`, `test_recover_names_a_part_whose_copies_are_all_damaged`.
