# `recover` trusted the damaged copy of a release 1 replica

An independent model tester found it. With every copy of a part damaged and one replica on release 1, `recover` exited
with 0, and every read then got a 503. Without such a replica, `--allow-data-loss` exited with 1.

**Cause.** Release 1 has no call that verifies single copies, so its copies counted as intact. The flag applied only
to the census, which leaves a part unread if every replica has its file.

**Fix.** If no upgraded replica has an intact copy, a release 1 replica verifies and heals itself, as for `waybill
verify`. With the flag, damage that the final read finds starts a second recovery, whose census reads those files.

**Cost.** That verification is paced and reads the whole replica. The second recovery restarts the nodes again.

**Unmerged parts** still counted as intact after that fix. With one bit flipped in every copy, `recover` exited with 0
and 68 of 100 events. Release 1 can read such a part only from its quarantine, so `recover` now counts the entry's
readable rows after the restore. That left [two gaps](recover-loses-unverified-part.md).

**Tests.** `test_recover_verifies_an_unmerged_part_of_a_release_1_node`, `test_recover_verifies_the_copy_of_a_release_1_node`,
`test_recover_accepts_the_loss_of_a_part_that_only_its_final_read_finds`.

**Review.** An independent model reviewer found that the first test damaged nothing after a delay of 15 s, because the
nodes had moved the part into a file, and then accepted a success. It now damages either form and requires the failure.
