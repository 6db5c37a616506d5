# Members and coordinators ended up in another etcd cluster

An independent model tester found three cases. A member whose directory was emptied while it ran formed a
cluster of one at its next restart, and all writes stopped. A restarted coordinator registered in a cluster
that had reused a replaced host's address. A waiting launcher took the membership of a rejoining member.

**Cause.** The supervisor restarted etcd with `--initial-cluster-state=new` and without a check. Nothing
compared etcd's cluster id. Any empty launcher added itself while there were two members.

**Fix.** Only a bootstrap passes `new`. A restart checks the directory and the binary, and otherwise goes
back to the launcher. The client pins the cluster id, and a launcher ignores peers that share no member with
it. A member marks its address in etcd before it removes itself. **Cost.** One more round trip at a start.

The first version also rejected etcd 3.4's alarms, which have no header; `test_etcd_quota.py` showed it.

**Tests.** `test_restart_for_a_longer_election_timeout_checks_the_directory`,
`test_coordinator_ignores_an_address_that_another_cluster_reuses`, `OnlyTheRejoiningMemberAddsItself`,
`IgnoresAnotherClusterAtTheAddressOfAReplacedHost`.
