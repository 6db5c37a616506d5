# `accept-loss` reported readable events as lost, or never ended

**Symptom.** An independent model tester found that it skipped merge inputs that were still on their
way to the quarantine and the copies on a released node, deleted the verified start of a transfer,
and looped for good on over 32 entries.

**Cause.** The gateway listed the quarantines of the current replicas once, and relied on the nodes
to remember one job for each entry. A node remembers 32.

**Fix.** Each node of the cluster runs one job. It waits until its copies and partial files are
quarantined, and restores every entry that may have rows of the losses. A node that does not answer
is a failure. A repeated command salvages the losses in the manifest again, which completes an
interrupted one. The refusal while a replica is down stays, because that replica may have a copy.

A second model tester found that rows of an earlier loss then counted as salvaged, which gave "up to 0
lost". The command now salvages the new parts first, without the ranges that overlap another loss, and
reports what a second pass over all losses adds (`test_rows_of_an_earlier_loss_do_not_count_as_salvaged`).

**Cost.** It exits with 1 while any node is down or runs an older release.

Rows of an insert that never committed also reduced the number of lost events. Now only an entry with a
lost part's id, or one that a replica quarantined as its committed merge input, reduces it
(`test_uncommitted_rows_do_not_count_as_salvaged`). The number is too high if a segment had the rows.

**Test.** `test_accept_loss_salvages_many_entries_and_a_partial_file`,
`test_released_node_keeps_the_last_copy_of_a_live_part`, `AcceptedLossSalvagesRetainedMergeInputs`.
