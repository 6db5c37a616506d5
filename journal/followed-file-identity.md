# What `ingest --follow` may skip

## Problem

Testers found seven ways in which it skipped whole files, and two in which it stored the rest of a CSV row. Its four tests of a
file's identity answered two questions at once: what may be skipped, and whether anything is lost. They now have a rule each.

- **A position is a proof.** It has the size and the CRC-64 of the text before it, after decompression and without the NUL bytes at
  both ends. It lies at a line end. Any file with that text continues there, and all else is sent.
- **An unfinished file is an obligation.** The checkpoint has the text that each file was seen to have. If no file has it, that is a gap.

| option for the proof | result |
|---|---|
| The first 64 KiB, as for compressed and shorter files before | A producer that starts each file alike loses files. |
| Size, first 64 KiB and last KiB | The model's lines have three lengths, and it found collisions within 1,000 seeds. It remains the check that an open file is not truncated. |
| XXH3 of all text | Its state cannot continue from a stored value. |
| **CRC-64 of all text** | Chosen. It is computed from the bytes that were sent, so a truncation cannot falsify it. |

A finished file is not read again while its size, head, tail and modification time stay. One from before the first start is known
only by those. A lease is a hint: it decides when a cut last line is rejected, and the position stays before that line.

**Cost.** A file of 500 MB into a mock server, three runs each, alternately, at a load average of 30 to 60. The new build was at -O1
without the profile and 4.0.0 was the release build, so these are upper bounds.

| | 4.0.0 | now |
|---|---|---|
| the whole file | 2.7 to 3.0 s | 3.4 to 4.2 s |
| from a restart to the next line, with the file in the page cache | 0.24 s | 0.57 to 0.71 s |

## The model test

`followed_log_model_test.cpp` draws the rotation, names, compression, links, equal heads, holes, reordered writes, leases, stops and
outages, on real files and a simulated clock. The old logic, given that clock, passed 46 of the first 100 seeds: 38 skipped a line and 1
invented one. The code then passed seeds 6,000,000 to 6,009,999, and with the rule for first cells 7,000,000 to 7,009,999 and, in its final form, 8,000,000 to 8,009,999, both at the first try. Each earlier run of up to 10,000 new seeds had one to six failures,
so more may remain. My wrong guesses, which it found:

- A position before its line end also matches a longer line of another file, whose rest then became a row.
- Deferring a copy of the live file by its head and tail deferred another file for good.
- Verifying a file during its truncation erased the position that its copy needed.
- A file that had been idle for 5 s without a lease owed nothing. Its writer then continued during a stop. Now it must be deleted too.
- The rest of a cut row can pass over an empty file.

Of about 85,000 later seeds, from 9,000,000 on, 14 failed:

| seeds | result |
|---|---|
| 9,004,113 and 9,203,150 | Two [old](bugs/follow-copy-forgets-gap.md) [bugs](bugs/follow-defers-rotated-file.md), now fixed. |
| 9,301,119 and 9,406,194 | My [withholding](#another-writers-scans2log) gave a gap for the log's own rotations, because a backup had the text of the deleted first one. A backup no longer counts there. |
| 9,404,935 | The false gap of [an absent number](#an-absent-number), with a timeout of 10 s. It is now 20 s, which makes that rarer and does not remove it. |
| 9,516,742 and 9,518,556 | **Open.** During a stop, the live file grows, is rotated and is moved or deleted. An earlier backup, `scans.log.old`, has all the text of the checkpoint, so it counts as that file: the later lines have no gap, and the rest of a cut row is stored. A backup should give a position, and still a gap. `test_deleted_log_with_an_earlier_backup_is_a_gap` |
| 9,601,373 | **Open.** A restart reports an unread rotation while no file has the followed name. `follows_gap` is set only on open files, so the next live file's first line, the rest of a row, is stored. The checkpoint should keep the flag for that file. `test_rest_of_a_row_in_a_log_that_is_created_after_a_gap_is_not_stored` |
| 9,004,736, 9,604,220, 9,606,999 and 9,609,214 | **Open.** A valid first row after a gap is rejected, and a kill precedes the next checkpoint. The restart reads the copy of a `copytruncate`, which lacks `follows_gap`, and stores the row after the later ones. The flag went to the truncated file, or in 9,606,999 was in no checkpoint. It should be durable before the rejection, and pass to the copy. `test_row_that_is_rejected_after_a_gap_does_not_follow_its_ties` |
| 9,519,214 | The known false gap after an unseen truncation. The new text had the old head and tail, and the copy had been seen earlier, so the position became a checksum of two texts. The next rotation gave the gap, and its copy the two skipped lines. The model permits that gap only with stops. |
| 9,513,478 | An error of the model. A file is written and deleted between two scans, and the next starts with the last cell of its row, which the server would reject. `HasEvidence` finds that cell at the end of a longer line, and so takes the file for seen. The seed passes if it compares whole lines. |

The model is unchanged, so the last nine seeds still fail. No fix for the open bugs has been tried.

The final code passed seeds 9,700,000 to 9,709,999 at the first try.

The model permits a false gap and reordering in one case: `copytruncate` of a file whose successor has the same head and tail.

## The rest of a row after `copytruncate`

`copytruncate` can lose the start of a row after a copy that ends with a whole line. If the loss ends within the first cell, the rest has every column.

| option | result |
|---|---|
| Reject the first row after a truncation if the writer has ever split a line | With real logrotate and a buffered writer, it rejected valid rows in 6 of 6 runs, so I undid it. |
| Reject every such row | It loses a valid event at each rotation. |
| Reject it if its first cell is shorter than an earlier one, and none had its shape | The shape is the size, and whether the first byte is a digit. It stored `23` of `123` beside `45`. |
| The same, or if a longer one had its first byte at a later offset | A tester showed that it rejected a valid row at most rotations: quoted ids, times, and `794698123456` beside `1Z999AA10123456784`. |
| **The same, if a suffix also had its shape, and it is no date** | Chosen. A closing quote does not count. It still stores `2026-03-01-0042` of `RET-2026-03-01-0042`, and a rest that has a digit where the earlier cells had a letter. Ids of one width, and ids such as `S45` and `S123`, cost nothing. With `45` and `123`, a valid `45` is rejected and saved. |

The rest of an id that is longer than every earlier one stays. I built a rule for it, and reverted it: the commit "Try suspecting every first cell of a log with several id sizes".
It passes `test_cut_row_of_the_longest_id_so_far_is_not_stored`. The table has 100,000 simulated truncations, 100 rows apart, with the next id whole and cut at each offset.

| ids | valid rows rejected, now | with that rule | cut rows stored, now | with that rule |
|---|---|---|---|---|
| a counter | 0% | 100% | 6 of 588,895 | 0 |
| random, below a million | 10% | 100% | 0 | 0 |
| 12 or 15 digits | 50% | 100% | 0 | 0 |
| 12 digits | 0% | 0% | 0 | 0 |

So it would move a valid event to the rejects file at every rotation, to catch a cut that hits the one row at which the ids get longer.

The shapes are six words in the position. I first sampled 64 lines of each batch, and a
tester showed both errors: a backlog's later shapes were missed, and a line within a quoted cell counted as a row.

## What no rule can decide

In each case two histories leave the same files, and need opposite results.

- **`234,...` after a truncation, in a log whose longest id so far is `123`.** It is a whole row in one history, and the rest of `1234` in the other. The lost bytes are in no file,
  and a buffered writer can hold the rest for any time. Rejecting it is safe in both, but every log of one width would then lose a valid event to the rejects file at each rotation.
- **Another, empty file has the name of the empty live file after a stop.** The directory was copied, or the file was written and then deleted. A copy need not keep times, and the
  file may have grown since. So it is a gap, which skips nothing.
- **A file that is written and deleted during a stop.** If the file that the checkpoint knows is gone, that is a gap. So this needs a newer file to be deleted while an older one stays,
  which no rotation tool does, or `copytruncate` of a file that was empty. A reviewer showed that a restart can see that some rotation has happened, but the number of rotations is in no file:

  | evidence | why it does not decide |
  |---|---|
  | Any rotation during a stop | It is the ordinary case, which must exit with 0. |
  | The successor is born long after the known file's rename | So it is if the writer creates its file at its next line. Compression replaces the inode, and with it the time of the rename. |
  | A number is absent | logrotate has such a hole within each rotation, numbers ascend in some tools, and dates have holes on idle days. It shows a part of the cases: see below. |

## An absent number

A reviewer showed that logrotate's numbers do count the rotations. If the file that was live before a stop has the number k, each lower number belongs to a later file, and an absent one is a gap.

| false gap to avoid | rule |
|---|---|
| Numbers ascend, and the oldest files are deleted | No check if a lower number is older, or a higher one newer. |
| `start 0` or `start 5` | The checkpoint has the number of the newest rotated file. Below the lowest present number, only a start of 0 or 1 is assumed, and after the first rotation only if an older file has a higher number. |
| A restart while logrotate renumbers | The command waits until the absence is 20 s old, by its clock or the known file's change time. |

A `prerotate` script that fails or takes longer can still cause a false gap, as can `start 2` at the first rotation. Dates remain undecidable.

## Another writer's `scans.2.log`

I first held this undecidable too: the file may be a rotation that a process of this log still has open. A reviewer noted that the command need not decide, since it can refuse.

| option | result |
|---|---|
| Read it only if it appears together with a rotation of the live file | logrotate rotates both logs together. |
| Remember the name as another log's | A wrong guess would skip later rotations. |
| Read such names once this log has had one | Built, and reverted. The evidence was the inode or the first record of a file that was live, or a compressed file with such a name. A log that was empty or absent has none, and a tester showed its own rotations skipped with exit code 0. |
| Read them | It stores real events, but with this log's mapping and time zone, and nothing undoes that. |
| Withhold them, with a gap for every file in every run | Not built. A command beside another writer would never exit with 0. |
| **Read such names once this log has had one, and report each withheld file that may be a rotation** | Chosen. |

The reverted code is the commit "Read numbered files only once the followed log has had such a name". It reported only the first withheld file, and took that for a proof of another log.
Now the checkpoint has the inode and the first text of each withheld name. Another file under that name is a new gap, unless this log has been seen to rotate to other names.

The evidence is one of these, and the checkpoint keeps the result:

- A file with such a name is compressed, or has the inode or the first whole record of a file that was live.
- Such a file appears during a stop, and the log has never had a record. I first required an empty live file that was truncated within a second of that file's last write. A tester showed that this withheld logrotate's own `scans.1.log`, and admitted another log.
- A file of this log is missing or is only in a backup, and such a name is new. The missing file may be the oldest of several rotations. This and equal first records can still admit another writer's log.

With logrotate in 36 configurations, four runs each and up to three rotations in each stop, no event was lost or foreign. The only gaps were one in each of the six configurations with another writer.
