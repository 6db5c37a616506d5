# A large rebalance was done, but uneven

- **Found:** By a model's random test of the planner.
- **Symptom:** On about 1,100 nodes, a rebalance ended with deviations of over 40%.
- **Cause:** A plan is cut at 3,500 steps, so that the operation fits in a record.
- **Fix:** After the last step of a large plan, the operation is planned again, and is done only when the
  planner finds no step. It drops its finished steps if the new ones would not fit beside them.
- **Cost:** Its count of finished steps may start again.
- **Test:** `RebalanceContinuesAfterAPlanOfTheGreatestSize`.

## Related reports that need no change

| report | reason |
|---|---|
| An evacuation exceeds `max_concurrent_seeds`. | It ignores only the seeds that a down node has stalled, which copy nothing. Counting them can block a rebuild for good, and deleting them would discard hours of copying. Each node's transfer rate still bounds the load if they resume. |
| A replica refused a merge because an output "is not stored". | By reading: it fetches the outputs one by one, and deletes one as soon as the merger has given that merge up, or the output has been merged away. It is then no holder, so the refusal is right, and the merge has another checker or is repeated. |
