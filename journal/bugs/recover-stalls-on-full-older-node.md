# `recover` stalled on a full node of an older release

A review of the open leads found it. With release 2 nodes, `recover` timed out on a full one and advised `--force
--allow-absent`, which made that node take part again. Upgraded nodes in cluster version 1 did not stall.

**Cause.** Only an upgraded node reports a full disk in its answer to the survey.

**Fix.** Before it fences an older node, `recover` asks for its status. One that has not registered reports no disk, so
it still takes part in the first run, and the advised second run does without it.

**Test.** `test_recover_does_without_a_full_node_of_an_older_release`.
