# An etcd member with a valid log gave up its vote

An independent model tester found this regression of [the fork check](etcd-member-fork.md). A member that
the others had resumed without removed itself at its return. The loss of another host before its promotion
stopped all writes, and the advised `--force-start` did not help.

**Cause.** The mark said only that the member was absent, although an ordinary absence forks nothing.

**Fix.** The first mark stores the term and index from which the quorum resumed. A log that ends at or before
that position has no applied entry that the quorum lacks, so its member deletes the mark and resumes.
With two voters and no quorum, `status` says that a forced start cannot help, and names the way out.
The new test also showed that two forced starts stored no mark if neither saw the other. Each now looks for the
absent member after its first commit.

**Left.** A member that is ahead still rejoins, and so does a paused one that caught up before it was stopped.
If the member that resumed crashes again before it has stored the mark, the position is too late, and only
the checks of the last record and of the revision remain.

**Tests.** `test_member_that_the_others_resumed_without_passes_its_launcher`,
`test_member_that_is_ahead_of_the_resumed_ones_rejoins_as_a_learner`,
`test_status_names_the_remedy_for_the_loss_of_one_of_two_voters`.
