# A token of a lost history was served

A stated limit, from an independent model tester's report. After a restore of etcd and a power loss that
erased the holders' last journal entries, the log reused the token's index, and the read got a 200 without
its events. Cluster version 1 served a restored log from one lagging replica.

**Cause.** A token named only an index. Records of cluster version 1 cannot list unconfirmed shards.

**Fix.** From cluster version 3, a token ends with the history id of its record. Syncs bring each node the
last 1,024 runs of the log, so a replica checks a token without a coordinator. In cluster version 1, each
coordinator keeps its own confirmation, which an insert into the shard or its replicas' syncs give.

**Cost.** Tokens have 48 characters. A token from before those runs, or one without a history id, skips the check. In cluster version 1, an idle shard with two absent replicas also stops serving
when a restarted coordinator takes over.

A second tester got a 200 while the restored log was still below the token's index. [That has its own entry](token-beyond-restored-log.md).

**No fix.** A read without a token still misses such a write. Two histories leave the same disks: the
part's commit was lost with etcd, or it never arrived. A second check of that argument found three ways to act
without telling them apart, and none is acceptable:

| option | verdict |
|---|---|
| Two holders sync their journals before each acknowledgement. | It doubles the syncs and the latency of every write. |
| Refuse reads while a restarted replica has an undecided part. | Every power loss under load would need `recover`. |
| Insert the undecided parts again at each start. | It makes uncommitted parts visible, which `test_merge_of_uncommitted_part` forbids, and all replicas would have to wait for it. |

`recover --force` brings the events back. Cluster version 4 [takes the third option for unconfirmed shards only](../undecided-parts.md).

**No fix before cluster version 3.** Until the finalize any node may return to release 1 or 2, which refuse a token that
is more than the cluster id and an index of the log. The restored log issues the lost write's token again for another
write, so no node can refuse the one and serve the other. A longer token would get a 400 after every rollback of a node.

**Tests.** `test_token_of_a_lost_history_is_refused_until_a_recovery`, `LogHistoryTest`,
`test_one_replica_does_not_serve_a_restored_log_of_cluster_version_1`.
