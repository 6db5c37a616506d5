# Tests that release 4 had weakened

- **Found:** By an independent model reviewer, who read every change of `tests/` since release 3.

| test | was | is |
|---|---|---|
| The three tests of an unfinalized cluster | Checked only the metadata format, although part format 3 came later. | Check the part format again. The mutation `early_part_format` is back, and release 3 is shown a part of format 3. |
| The saturated link of a relay | Passed at the first seed above 500 ms, with no upper bound. | Requires the documented 800 ms of each seed, and of the two slowest known ones. |
| The upgrade during maintenance | Accepted a quarantined part after any takeover without a restart. | Accepts one only beside a logged stall. |
| The simulator's `erased` count | Had no lower bound in a seed with faults. | Has it in every seed. |
| A finalize beside a paused etcd member | Called a context manager without `with`, and paused nothing. | Pauses it. A stopped launcher of release 3 is an expected failure. |
| A scan across finalize | Was deleted with release 2. | Is ported to versions 3 and 4. |
| Random faults on real processes | Ran only in `soak`. | `test_random_faults` is in the gate. |
| A resumed, busy relay | Was deleted with its mechanism. | Is back, since it asserts an outcome. |

Not restored: the simulator still combines no erasure with a lost part, and its log-loss phase still accepts a running node that "did not answer". The upgrade test
excuses a part beside a logged stall, which release 3's did not. An independent model tester has checked the rows above.

## Seed 7000927 of the mixed simulator

It divided by zero, drawing an event of a part for which the model had none. `ManifestChecker::LoadPart` records every row of a part except those
of the kind `kReorder`, and a part has at least one row. So the part had only such rows, which a restore writes, and the product is not at fault. This follows
from the code; the seed takes another course since, and was not replayed. The phase no longer draws such a part.
