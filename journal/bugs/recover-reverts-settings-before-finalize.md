# `recover` reverted settings and drains before the finalize

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

An independent model tester found it. A node that had missed a change registered with a restored log at a higher
index. The other nodes froze that log, but `recover` exited with 0 and the old values.

**Cause.** Settings have no revision before cluster version 3, so the topology with the highest version won.

**Fix.** Without a revision they come from the newest topology that a node has stored, which a plain restart does not
change. A second tester found that a later finalize had switched this off.

**Cost.** A change that only the log has, and no answering node, is dropped.

**Left in release 3.** A node that has also missed a change before the copy stores the restored topology, with its higher version.
So does one that sees a process register with another binary or address.
Two orders of the branches were rejected. Preferring the lost branch reverts every change that was made after the restore.
A revision cannot be stored in cluster version 1, and a release 2 coordinator drops it with each change, so a topology
without one may be the older or the newer.

**Test.** `test_recover_keeps_a_lost_setting_of_cluster_version_2`.
