# Queries waited for a slow or hung disk

- **Found:** By an independent model tester.
- **Symptom:** Half of all queries timed out beside two healthy replicas, and those sent to the node with
  the hung disk ignored `timeout_ms`.
- **Cause:** One replica got the whole timeout. The gateway combined the replies on the threads that the
  disk blocked, and checked its deadline only between them.
- **Fix:** After a quarter of the timeout (2 s for an export page) a second replica is asked too. If it
  wins, the first is cancelled and asked last for 30 s. Results are combined in a lane without disk
  reads, and one deadline covers the whole request, with the checks of field names.
- **Cost:** A query that needs over a quarter of its timeout, or 10 s, runs on two replicas from then on.
- **Test:** `OvertakesAStalledReplicaAndThenAvoidsIt`, `CancelsTheReplicaThatWasOvertaken`,
  `TimeoutCoversTheCheckOfFieldNames`.
