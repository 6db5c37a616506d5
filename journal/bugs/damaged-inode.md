# One damaged inode failed every start of its node

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

**Symptom.** An independent model tester found that two nodes that could not `stat` one part file
each never started, which stopped the shard.

**Cause.** One entry failed the whole listing of a directory.

**Fix.** The store uses `ListDirectoryWithErrors`. Such a part counts as stored and unreadable, so
peers answer its reads and `verify` names it. The file system refuses to rename or remove it, so
after 5 s, if the rest of the disk works, its new copy gets the suffix `.relocated`.

A second model tester found two faults in the first fix. Such a part still counted as held, so
`safe-to-stop` approved an outage; it is now reported as missing. A skipped segment was never read again,
and `accept-loss` wrote off its events; a segment without attributes fails the start, as before.

Starting without the segment makes every reader of the node's evidence (`recover`, `accept-loss`,
`node forget`) take its records for absent. That is harmless once another replica of each shard holds every
row from before the node's registration, so the node now waits up to 20 s for that, and otherwise fails. A
marker file records the outcome, or each later start would depend on the peers again. A segment may also have
rows of a released replica, an accepted loss or an earlier epoch, so the check of `node forget` must pass too.

A third model tester found that the old file of a relocated part stayed once it was accessible again, since
stray files were recognized by part id. It is now quarantined at that time, like any file that was unreadable
for 5 s.

**Cost.** An older release quarantines a relocated file, and fetches the part again. It does not start
with a damaged segment.

**Test.** `test_part_with_a_damaged_inode_gets_another_file`,
`test_replaced_file_is_quarantined_once_it_is_accessible`, `test_damaged_segment.py`,
`test_file_without_attributes_does_not_prevent_a_start`,
`ListsAnEntryWithoutAttributesOnlyOnRequest`.

`test_segment_without_attributes_fails_the_start` required the failure beside healthy replicas, which was the bug.
It now stops them first.

**Left in release 3.** A fourth model tester found a safe refusal, for which no fix was tried. The start needs
`DescribeLosses`, which release 2 replicas lack (`test_node_skips_a_damaged_segment_beside_release_2_replicas`).
