# A full disk blocked `recover` after a restart of the nodes

An independent model tester found it. The shard stayed down until `recover --force --allow-absent`.

**Cause.** A full node counted as absent, which needs peers that have run since before the loss.

**Fix.** If its journals list all of its parts, they enter the census, and the other replicas must have a copy
of everything in the newest journal. Otherwise the node takes part, and `recover` names the flag.

**Tests.** `test_recover_does_without_a_node_whose_disk_is_full`,
`test_recover_waits_for_a_full_node_that_has_the_only_copy`.
