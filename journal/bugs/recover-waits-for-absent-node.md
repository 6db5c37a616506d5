# `recover` waits for an absent node at a needless cost

A model's review of the manual's limits found both. Each test is expected to fail, and no fix was tried, for lack of time.

| symptom | cause | test |
|---|---|---|
| While it waits for the peer of one shard's damaged replicas, intact shards refuse even `stale` reads. | It fences all nodes before it verifies parts, and writes one log for all shards. | `test_intact_shard_serves_stale_reads_while_recover_waits_for_another` |
| A run that did without an absent node is interrupted. The next one needs `--allow-absent`. | Replicas count as current only if they have run since before the loss, and the first run has restarted them. | `test_repeated_recover_does_without_the_same_absent_node` |
