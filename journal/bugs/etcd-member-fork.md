# An etcd member resumed with a divergent commit

An independent model tester found it. Two members resumed on the nodes' proof; the third returned with a
commit that they had replaced in the same Raft term. Its state stopped advancing, and the next approved
restart froze all writes. A paused or partitioned member returned without any check.

**Cause.** The launcher compared only the history id, but an appender that misses a reply writes another
record at the same index. Entries without a record can fork too.

**Fix.** Members that start without the third mark it in etcd, and its launcher or its supervisor then makes
it rejoin as a learner. The launcher also compares the record's checksum. The supervisor marks its own member
if a linearizable read has a lower revision than earlier ones of both others. Removing the absent member
instead would make the launchers of older releases halt. `settings set` now waits up to 0.5 s for the nodes,
so that their proof covers it.

**Cost.** The third member copies the database. Each supervisor makes three small reads a second.

**Left.** A forked member that never stopped takes part for up to a second before it notices the mark.
[The other two overrule its answers to commits](forked-member-freezes-log.md). Closing that window would need the two members to remove the third before
they commit, on which the launchers of older releases halt.

**Operations.** The proof did not cover one that no node had heard of. The coordinator now sends the position of
each submission and cancellation to the nodes, and
[waits until one has stored it](change-acknowledged-without-witness.md).

**Tests.** `test_member_that_is_ahead_of_the_resumed_ones_rejoins_as_a_learner`,
`test_member_whose_state_lags_at_the_same_log_index_rejoins`. [A later fix](needless-etcd-rejoin.md) narrows the rule.
