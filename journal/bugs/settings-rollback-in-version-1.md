# A rollback of only the settings went unnoticed in cluster version 1

A limit that the fix for [a restored log](restored-log-served.md) had left, after an independent model tester's report.
After a crash of all processes and a restore of etcd, a setting silently had its old value.

**Cause.** The stored topology of cluster version 1 has no log position, and an idle shard's journal keeps an old one.

**Fix.** In that version, a change of the settings, the drained or forgotten nodes or the retention makes each replica
rewrite its journal. A coordinator of any release checks the journal's position.

**Cost.** One journal snapshot for each replica and such change, until the finalize. Nodes of release 1 are no witnesses.

**Test.** `test_lost_setting_of_cluster_version_1_freezes_the_log`.
