# Queries waited for a slow or hung disk

- **Found:** By an independent model tester.
- **Symptom:** Half of all queries timed out beside two healthy replicas, and those sent to the node with
  the hung disk ignored `timeout_ms`.
- **Cause:** One replica got the whole timeout. The gateway combined the replies on the threads that the
  disk blocked, and checked its deadline only between them.
- **Fix:** A replica gives a query up when its slice runs, or no slice ends, for an eighth of the timeout.
  If all replicas do, the query is repeated without that limit. An export page is hedged after 2 s.
  Results are combined in a lane without disk reads, and one deadline covers the whole request.
- **What failed:** The first fix asked a second replica after a quarter of the timeout. A second tester
  showed that queueing alone then doubled the load: 75 of 84 concurrent queries timed out, against none
  before. Elapsed time does not tell a fault from load; progress does.
- **Later finds:** A replica whose syncs have marked its disk as slow now refuses a query that has that
  limit. And a stall looked like a lack of memory, so with all disks slow the shards stalled one after
  another; it now lifts the limit for the whole query, and leaves its concurrency alone.
- **Slow reads:** A disk with fast syncs, whose slices stayed below the limit, was avoided only after a query
  had timed out on it. A slice's duration cannot tell it from a costly query, but the time inside the read
  calls can. A replica now gives a query up once reads of 10 ms or more have taken a third of the limit and
  half of its time (`test_slow_reads.py`, `QuerySchedulerTest`).
- **Regression of that:** With one hung disk and 12 ms reads on the others, the repeat without any limit could go to
  the hung one. Slow reads now have their own error, and the first repeat lifts only that rule
  (`ReturnsFromSlowReadsToAWorkingReplicaAndNotToAHungOne`).
- **Cost:** A query that leaves a replica starts again on the next. If the reads of all replicas are slow,
  it loses up to about the limit, 2 s by default. After a timeout for any other cause, the gateway asks the
  shard's other follower first for five minutes. If both have had one, the earlier comes first: a tester ended
  the avoidance with one costly query (`TimeoutOnTheHealthyReplicaDoesNotEndTheAvoidanceOfTheSlowOne`).
- **Test:** `LeavesTheReplicasWhoseDisksHang`, `WaitsForOneReplicaIfAllDisksAreSlow`,
  `LongQueryThatProgressesRunsOnOneReplica`, `ExportPageOvertakesAStalledReplica`,
  `TimeoutCoversTheCheckOfFieldNames`, `AvoidsAReplicaOnWhichAQueryHasTimedOut`,
  `ReplicaWithASlowDiskAnswersOnlyIfNoOtherDoes`, `StallsOfAllDisksDoNotSerializeTheShards`.
