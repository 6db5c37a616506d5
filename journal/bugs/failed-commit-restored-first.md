# `recover` reversed equal times after a writer was cut from its peers

An independent model tester found it. A batch failed on that writer, another was acknowledged, and then the
retry. After a loss of etcd, `latest` returned the earlier event.

**Cause.** The writer had followed the log, so it restored first, and its failed attempt gave the rows their order.

**Fix.** A replica leaves the entries of failed commits for a second turn, after all replicas have restored
their other entries. Heartbeats report that it waits, and the coordinator passes that on. Asking the peers
would stall while a link between two of them is down. Skipping those entries would lose a write that had
committed in a lost branch of the log.

**Cost.** About two more heartbeats for each such replica. It needs cluster version 3.

**Test.** `FailedAttemptOnAWriterThatFollowedTheLogDoesNotReorderTies`. The earlier expected failure was wrong: its first
attempt succeeded on a second shard.
