# `node forget` abandoned the only copy of events, and left every part on the disk

**Symptom.** An independent model tester found that `node forget` removed a node whose quarantine
had the only copy of 10,000 events. Right after `node replace --wait`, it also ended the node before
that had deleted its parts.

**Cause.** The coordinator checked only that the node had no replica.

**Fix.** The gateway first asks the node to finish its removals, unpaced, and to look up the rows of
its quarantine as a purge does. For a node that cannot answer, the cluster must prove that it has
every acknowledged event: each shard has a complete replica and no accepted loss, and the log has
never been recovered. The first fix relied on the node's incarnation and last report instead; a
second model tester lost events through both, since `recover` clears the one and a down node has no
report. Refusing every dead node would have made `--allow-data-loss` a habit.

**Cost.** The command takes about a second longer, and needs the new flag in those cases.

A gateway of an older release makes no check, and a third model tester saw the command retry a refusal on
one. The coordinator now requires a flag that only an upgraded gateway sets, and the command always sends
`allow_data_loss`, which an older gateway refuses (`test_older_node_cannot_forget_a_node`). So during an
upgrade, forgetting a node needs an upgraded one, and for a dead node an upgraded replica of each shard.

**Test.** `test_forget_keeps_a_node_that_may_have_lost_events`,
`test_forgotten_node_has_deleted_its_parts`, `test_forget_keeps_an_absent_node_after_a_recovery`.
