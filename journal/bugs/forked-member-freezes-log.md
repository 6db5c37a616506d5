# One answer of a forked etcd member froze the log

Left by [the fix for forks](etcd-member-fork.md), which an independent model tester had found. Until its supervisor
stopped it, a forked member answered a commit with its own, older head, and the cluster needed `recover`.

**Cause.** A coordinator took one member's answer for proof that the log had regressed.

**Fix.** It first repeats the transaction through every member. If a majority reports a later head, their answer
counts. In every other case the log freezes as before, so no regression is accepted on one member's word.

**Cost.** A real regression is noticed up to one append timeout later while a member does not answer.

**Left.** The member still answers reads for a second or two, and a coordinator that has applied its forked records
freezes the log, as any witness of a lost record does. Two ways to silence the member were rejected. Suspending it while it
is cut off also suspends a member that a one-way partition leaves useful, and cannot act while its whole host is
paused. Ignoring every marked member stops all writes if two are marked and the third is lost.

A report of a forked leader that froze the log despite this fix did not recur in 15 runs of the test. By reading, the
majority is asked only after a failed guard. A guard that holds in the forked state alone succeeds, and the
coordinator has then applied a forked record, as above.

**Test.** `test_commit_through_a_forked_member_does_not_freeze_the_log`.

**A reader's check** was considered, and not built. A forked record was committed, so the coordinator beside the member has usually
applied it before the pause or the partition, when no check could object. The member's head stops at the last forked record, because
every later guard fails there, so a reader that has passed that index gets nothing from it. Only a reader within those few records would
gain, and it would need a second member's answer to every read.
