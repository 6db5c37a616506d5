# A lost write's token was served while the restored log was below it

An independent model tester found it. After a restore of etcd and a power loss, a third of the reads with the token
of a lost write got a 200 without its events, and all of them while the coordinators were paused.

**Cause.** A token's index is usually that of another shard, so an agreement of the replicas covered any index. The
history id was checked only up to the index that the replica knew.

**Fix.** A later index is covered only if its run is the last one that the node knows, because one run never spans
a restore. A run that has ended before the index is a 400. An unknown run needs a coordinator's answer.

**Cost.** A token gets a 503 if a takeover issued it and no coordinator has been reachable from the shard's replicas
since. Accepting it would accept the token of any lost run.

**Tests.** `test_token_beyond_a_restored_log_is_refused_without_a_coordinator`,
`TokenBeyondTheKnownIndexNeedsTheLastKnownRun`.
