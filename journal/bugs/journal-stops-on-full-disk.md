# A full disk stopped the journal, and misled `recover`

An independent model tester found two cases, after another program had filled a disk to the last block under load and
etcd was lost. `recover` left the shard down until `--allow-absent`, or reported a loss that was none.

**Cause.** The journal could not record the commits in flight. Their parts stayed undecided, so the node was no witness,
and a merge's inputs were deleted although the journal listed them.

**Fix.** Each journal keeps 128 to 256 KiB allocated beyond its end. Its size and format are unchanged. Padding with
zeros would also have worked, but would hide a replaced file from the check of its size.

**Cost.** That space, for each replica.

**Left.** The reserve covers the commits in flight, and is not renewed while the disk is full. A copy-on-write file
system may not honour it.

**Test.** `test_journal_records_edits_on_a_disk_without_a_free_block`.
