# Five faults of the coordinators

An independent model tester listed them from this journal, and by reading.

| symptom | cause | fix | test |
|---|---|---|---|
| A slow restore started again without end. | The appender trimmed the records that follow the checkpoint. | The second attempt copies the records into memory while it reads the pages. | `RestoreThatTrimmingOvertakesSucceedsInItsSecondAttempt` |
| Frequent restarts kept the log from being trimmed. | Each appender began the checkpoint round again. | Records state the round's progress, from cluster version 3. A round begins again after a cutover; continuing it gave checkpoints that could not be restored. | `RoundCompletesAlthoughTheAppenderRestartsAfterEachAppend` |
| Two coordinators without a link took over once a second. | A failed forward always led to a takeover. | While the appender keeps appending, the third coordinator relays. | `ThirdCoordinatorRelaysAcrossAFailedLink` |
| A second process took a release 1 coordinator's name. | That release cannot name its run, and sends no heartbeat. | Its answer at the registered address counts, if no other process has that address. | `test_running_coordinator_of_release_1_keeps_its_name` |
| A full quota stopped writes for two minutes beside a hung disk, unless a second coordinator reclaimed it. | That member answered, so it was defragmented. | A member must commit first. | `test_member_with_a_hung_disk_is_not_defragmented` |

**Cost.** A repeated restore holds up to 1 GiB of records. A record with pages grows by about 40 bytes.

**Left.** Without a third coordinator that reaches both, the two still take turns, because only that serves
the nodes of both sides; each turn adds 16 bytes to the history. The name check needs a current appender
and a current second process.
