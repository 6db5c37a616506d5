# Three reports of health that was none

- **Found:** By independent model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| After `node replace`, `index list` said `ready` at 83%. | An empty node counted as built for good. | An index is built for the replicas that were caught up at its last complete pass, and not while it has a backlog. | `test_new_replica_builds_the_index` |
| Merges that a reservation refused raised no problem. | The refusal returned before the failure was recorded. | It counts as a failure, unless the disk is full, which has its own problem. | `test_merge_without_space_is_a_problem` |
| The operator page said "Healthy" minutes after a failed backup. | Its data kept five operations, and the last success of each kind. | It also keeps the last failure of each kind. | `test_page_data_keeps_the_last_failed_operation` |

**Cost:** Like any failing merge, one without space is retried less and less often, at last every ten minutes, also after space has been added.
