# An operator's change was acknowledged before a node had stored it

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

A review of the manual found it. After a crash of all nodes, an old copy of etcd dropped an acknowledged
operation, and nothing froze the log.

**Cause.** An operation waited only until one node had its position in memory. A setting, a key change and a finalize
waited for the nodes to receive the topology, which they store in the background.

**Fix.** Before each such reply, the coordinator has every node store the topology and the position of the last command
in `TOPOLOGY`, and waits for the first. Registrations and the proof of two members already read that position. Cluster
version 1 has none, so the stored version rises instead, which only the proof checks.

**Cost.** Each change writes `TOPOLOGY` on every node. It gets a 503, although it is in effect, if no upgraded node
finishes that within 2 s. Two new fields in replies.

**Limit.** The reply does not wait if the coordinator can call no upgraded node, because a lost admin key must be
replaceable while the nodes are down.

**Left in release 3.** An independent model tester found that a gateway of an older release ignores the failure, which is a new
field of a successful reply (`test_release_2_node_does_not_acknowledge_an_unstored_operation`). Untried: an error status
for such callers. kUnavailable would cause a takeover, and kResourceExhausted a 429 for a change that is in effect.

**Tests.** `test_two_members_do_not_resume_without_an_acknowledged_operation`, `AnnouncementFailsOnlyIfNoDiskStoresIt`.
