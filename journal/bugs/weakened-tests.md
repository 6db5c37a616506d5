# Tests that release 4 had weakened

- **Found:** By two independent model reviewers. One read every change of `tests/` since release 3, and the other the restorations and the later changes.

| test | was | is |
|---|---|---|
| The three tests of an unfinalized cluster | Checked only the metadata format, although part format 3 came later. | Check the part format again. The mutation `early_part_format` is back, and release 3 is shown a part of format 3. |
| The saturated link of a relay | Passed at the first seed above 500 ms, with no upper bound. | Requires the documented 800 ms of each seed, and of the two slowest known ones. |
| The upgrade during maintenance | Accepted a quarantined part after a takeover, and later beside a logged stall. | Accepts none, as in release 3. It passed 10 of 10 runs at a load average of 60 to 130. |
| The simulator's `erased` count | Had no lower bound in a seed with faults. | Has it in every seed. |
| Erasures beside a lost part | Were never combined in the simulator. | Are, with the required counter `erasure.loss_accepted`. |
| The simulator's log-loss phase | Accepted "did not answer" for a running node. | Accepts it only for one that was down, cut off or crashed. |
| The simulator's 410 of the feed | Was accepted after any reorder of the cursor's shipment. | Needs a reorder after the cursor's last page. |
| The simulator's kept commit versions | Were accepted in any shard after one loss, and a version of an earlier epoch needed no earlier insert. | Need an earlier insert, and a restoring shard or a pending part that covers the row. |
| `accept-loss` before finalize | Passed without any response. | Requires the refusal's text, with the required counter `before_finalize.recovery.loss_refused`. |
| The same, through a gateway of release 3 | Was skipped. | Requires the coordinator's refusal. While any coordinator runs release 3, it accepts a removal and checks its salvage, but without the restarts of 4.0.0's check. Its exemption for a salvage that asks for the finalize is back too: I had left it out, and mixed seeds 8000067 and 8000074 failed. |
| The simulator's checks of commit and order versions | Exempted any row with versions of 0. | Exempt only the events that `AddStrayFile` has planted. |
| The saturated link of a writer | Had no upper bound. | Requires the documented 2.5 s. The README had rounded its 2,430 ms down. |
| `AttachBesideMergesTest` | Had 6 seeds, and no proof that any reached its case. | Has 32, and each process must reach it. A seed does so 1 to 7 times. |
| A finalize beside a paused etcd member | Called a context manager without `with`, and paused nothing. | Pauses it. |
| A scan across finalize | Was deleted with release 2. | Continues a cursor of release 3, and those of an upgraded gateway with and without an older node. |
| An export before finalize | Checked only a header of the HTTP response. | Compares its body. The export without `e2` is an expected failure. |
| Bugs beside release 3 | Had no test. | `test_known_issues_release_3.py` has their expected failures. |
| The memory of index builds | Could pass without overlapping builds, or below the ingest's peak. | One node gets all indexes at once, and the peak is reset. It grows by about 80 MiB, and with 4.0.0 by 466 to 535. |
| The model of `ingest --follow` | Never cut a row in `copytruncate`, accepted any line with an `R`, and let one gap excuse every lost file and any order. | Cuts first cells, knows each line, matches a gap to each lost file by its line, and always checks the order. That found [a bug](follow-reorders-unterminated-line.md). |
| Random faults on real processes | Ran only in `soak`. | `test_random_faults` is in the gate. |
| The flood of handshakes beside writes | Ignored failed handshakes, since a later test shares its helper. | Fails on any. Only the test of health checks ignores `OSError`. |
| A resumed, busy relay | Was deleted with its mechanism. | Is back, since it asserts an outcome. |

The model of `--follow` still accepts the rest of a CSV row after a file that has left no trace, which is a known issue, and a false gap or
any order after a truncation that equal heads and tails hide. The mixed simulator mixes this build with release 3, not with 4.0.0.

Commit 9487679b, which restored checks, also added an exemption that its message does not name. `ReplicaChecker::CheckNoEventIsDeleted` skips an event with
`was_dropped_by_lost_erasure`: a merge rightly dropped it for an erasure whose loss was accepted later, so the model no longer has that erasure. A new insert
clears the flag. A third independent model reviewer read it and found it sound. The seed that needed it is not recorded.

## Seed 7000927 of the mixed simulator

It divided by zero, drawing an event of a part for which the model had none. `ManifestChecker::LoadPart` records every row of a part except those
of the kind `kReorder`, and a part has at least one row. So the part had only such rows, which a restore writes, and the product is not at fault. This follows
from the code; the seed takes another course since, and was not replayed. The phase no longer draws such a part.
