# Backups that restore

Trials of release 1 found that a paused node could destroy a finished backup, and that a backup
reused a damaged file, after which its restore stopped early with wrong counts.

## Publishing only verified bytes

A direct write cannot end within a disk block, so a download reopened its file by path for the tail,
with `O_CREAT`. The end of a backup empties `staging/`. A node that resumed afterwards created the file
again, wrote the tail, and renamed zeros over the part.

| option | outcome |
|---|---|
| Compare the size after reopening | A resumed partial file may be longer than its verified prefix, so the size proves little. |
| Open both handles at the start | Only shortens the window. |
| Read the file back before the rename | Doubles the I/O of seeding too. |
| An open mode that never creates | Chosen. Journals, segments and the stored topology reopened in the same way. |

That leaves a superseded task publishing intact but unneeded files. Parts and manifests now follow the
descriptor's order: stage, check the lock, rename.

A deletion had the same kind of gap, between checking its lock and `unlink`: paused there, with its lock
broken by `--force`, it could remove a part of a later backup. `flock` is not dependable on a network
file system. The lock is now a directory, and a file is removed by renaming it into that directory, which
fails once the lock is gone. The command line's `ReplaceFile` shared one temporary name among concurrent
writers, and now draws one.

## Why the tests missed it

- Neither `waybill_simulator` nor the random faults on real processes ever ran a backup.
- The backup tests crashed and killed nodes, but paused none. A dead node never resumes its task.
- The simulated one read the backup as soon as it had finished. The damage comes after that.

The simulator now checks each rename into `parts/`. A staged file lives only for a few jobs, so both
injectors wait for one and then pause its node, instead of hoping for a random pause to hit it. On real
processes that damaged release 1's backup at the first try. In the simulator, my first version paused a
random shard's copier at the first staged file, and missed the planted bug in 300 seeds. A part below one
disk block is all tail, and is written correctly. Waiting for a staged file that has bytes, and pausing
its shard's copier, caught it at seed 18.

## Reuse

A backup reads all that it reuses. Sampling, or trusting a recent verification, would let a successful
backup be unrestorable. The cost, a paced read of the whole backup, was not measured at full size.

Release 4 gives that up: a replica's 2.3 TB take 96 minutes to read at the highest rate, for a day's 22 GB of new parts.

| option | outcome |
|---|---|
| A record of each part's last verification | A further file that nodes write concurrently, and that can be lost. Not built. |
| A separate job in the coordinator | It would need the directory between backups, and its own operation. Not built. |
| A due time that follows from the part's checksum | Chosen. A backup reads what was due since the previous one's start, so any cadence covers each part once in 30 days. |

A successful backup can now have a part that was damaged up to 30 days earlier. A missing or truncated file is
still found at once, and a shard of up to 16 MiB is read whole.

Release 4.1 takes that back as the default. A tester flipped one bit in each reused part, and the next backup was `done`.
After a split the cluster no longer had those parts, so no later backup repaired them, and the restore lacked 45 of 50,000
events. The schedule remains as `--no-verify-all`. It has its own field, `allows_sampling`, and the coordinator sets release
4.0's `should_verify_all` too, so a new coordinator or a new node is each enough for a full read.

## Restoring a damaged backup

After the first bad block the reader switches to the quarantine's salvager, and skips the rows that it has
returned. Manifests carry the backup's name, so they can replace a lost descriptor. Without that, a restore
of "the latest" would silently take an older backup, and `prune` would delete the newer one's parts. To keep
the two cases apart, whoever removes the lock of an unpublished backup removes its manifests.

## Counts

Release 1 reset a failed task's counts to its checkpoint, and counted the rows that a moved task repeated
as duplicates: 64 of 165,865 in one restore into an empty cluster.

| option | outcome |
|---|---|
| Keep the last reported counts | Misses what the task wrote after its last report, and is lost with the coordinator. |
| Checkpoint each batch | The same window, and many more log records. |
| Bound the duplicates by the parts that predate the restore | Chosen. It is exact wherever the shard had no events of those times, whatever failed. Elsewhere the sum is exact, and the split is not. |

## Confirmation

The 1% threshold of `retention set` is gone. A repeated `set` must still succeed for configuration
tools, so without confirmation it leaves a regular step to the driver, and deletes nothing itself.
`prune --keep` resolves its names before it asks, and deletes exactly those.

## A killed deletion

A tester suspected that a killed `backup delete` leaves its backup listed as if it were whole. The command was killed before each
of its five removals. Before the first, the backup was listed and passed `backup verify`. Before the second, `backup list` called
it unreadable and exited with 1, because the descriptor goes first. After that it was not listed. I took that for harmless, but a restore still selected it: see
[the bug](bugs/killed-deletion-leaves-latest-backup.md).

## An unreliable test

`test_descriptor_that_appears_after_a_cancellation_breaks_no_restore` once left a release marker, in 65 runs. I repeated its steps 224 times on a
loaded machine, with a log of each request. The marker did not recur, but one run failed earlier: the coordinator's check of the previous backup, every 10 s, had
sent the request that the test holds, so the commit ran on. The test now holds only the commit's listing of `locks/`. By the code, a marker can also exist for a moment
after `done`, if a slow commit has been repeated on another node. So the test waits for its removal, as it did for the uploads. That this caused the first failure is a guess.
