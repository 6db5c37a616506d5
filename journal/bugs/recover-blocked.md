# `recover` stalled or refused needlessly

Independent model testers found the first three, and the simulator (seed 9187) the last.

| symptom | cause | fix | test |
|---|---|---|---|
| One full disk kept a shard down. | The node could not write its quarantine records. | It counts as absent if the shard can do without it. | `test_recover_does_without_a_node_whose_disk_is_full` |
| Lost coordinators stayed registered, so the cluster was never healthy. | Every stored process was kept. | Those missing from a full `--coordinators` list are dropped. | `test_recover_forgets_a_coordinator_that_a_new_host_replaces` |
| By reading: shards were verified one at a time while all nodes were fenced. | A loop. | They are verified concurrently. Trusting two equal files would weaken the check. | `SurveysTheShardsConcurrently`; not run at full size. |
| A repeated run refused. | The first had activated a partly seeded replica, which then counted as emptied. | Its `state_version` marks it. | `ARepeatedRecoveryDoesNotCountAPartlySeededReplicaAsEmptied` |

A run also failed if the last record of an interrupted one arrived during its survey. It now inspects the log
again (`LastRecordOfAnInterruptedRunArrivesDuringTheSurvey`). **Cost.** `recover` holds the journals of all
shards in memory at once.

An older release's `recover --force` froze a finalized cluster, and then could not rebuild its log. The
coordinator now refuses that freeze (`test_recover_of_an_older_release_does_not_freeze_the_log`).
