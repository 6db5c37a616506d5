# A restored log was served as current

An independent model tester found both. After a rollback of all etcd members, a lagging node answered a
`strong` token read without its events. On an idle cluster, a rollback silently undid `retention set off`,
settings and a finalize, although every node had stored them.

**Cause.** A coordinator trusted the log until somebody contradicted it, and a node presented only its
journals' positions and two kinds of topology change.

**Fix.** A starting coordinator sends no update of a shard until all but one of its replicas have checked
the log, or until it sees a new record of a coordinator that has that confirmation. Nodes store the log
position of their topology, and present it as one more cursor, which older coordinators check too.
A history id in each token was rejected: it would not protect reads without a token, and reads without a
coordinator could not check it.

**Cost.** After a restart of all coordinators, a shard with two absent replicas does not serve, even if it has five, and a
starting node waits for all of its shards. Two new fields, which release 2 ignores. The mixed-version
simulator refused them at cluster version 1, so both checks start at version 2.

A second tester broke the first version twice: coordinators that had loaded an empty log trusted a copy that
was restored afterwards, and an automatic rebuild counted as a confirmation. Neither does now. A third
restored over 64 records after an empty start, and those after the first read counted as new; such a coordinator
now loads up to the head.

**Left.** A rollback is not noticed if a power loss has also erased the holders' last journal entries.
[Tokens now show it](token-of-lost-history.md).

**Tests.** `test_one_replica_does_not_serve_a_restored_log`, `test_lost_change_of_an_idle_cluster_freezes_the_log`.
