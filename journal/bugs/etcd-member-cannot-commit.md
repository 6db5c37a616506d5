# etcd members that answered but could not commit

An independent model tester found three cases. With a cut link or a hung disk between the other two, a
restarted member waited for good. `coordinator replace` never ended for a host whose disk hung. Soon after a
host's power loss, it stopped all writes for up to 10 s.

**Cause.** An answer counted as health, and a hung leader keeps claiming to lead. etcd applies a removal only
after its blocked streams to that member have timed out.

**Fix.** After 5 s without a commit, a launcher starts on the nodes' proof of its own log, or names
`--force-start`. The replacement requires a commit through each voter, and the leader is the one with the
highest term. A host whose kernel does not answer is removed after 30 s, the delay at which the tester saw no
stall. **Cost.** Those 30 s, during which writes continue.

**Tests.** `test_member_restarts_while_the_others_cannot_reach_each_other`,
`test_host_with_a_hung_disk_is_replaced`, `test_unreachable_host_is_not_removed_at_once`.
