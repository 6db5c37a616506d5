# After `recover`, the feed had a shipment's last events out of order

- **Found:** By an independent model tester. Timelines and exports were right.
- **Symptom:** 12 events, each acknowledged before the next, came as 8, 9, 10, 11, 7, 4, 5, 6, 3, 0, 1, 2.
- **Cause:** The feed sorts a shipment by commit version, and a reinserted row got a new one, newest entry first.
- **Fix:** While a shard is restoring, a reinserted event keeps its commit version. No cursor can miss it, because those of earlier epochs get a 410 and the shard opens no window yet. Readers and cursors are unchanged.
- **Rejected:** Sorting by order version changes the meaning of a cursor within a shipment, which 4.0.0 must continue, and a `reorder` could then move an event across a cursor unnoticed. Inserting the oldest entry first does not order the rows of a merged part, nor those of several replicas.
- **Test:** `test_feed_after_recover.py`. The simulator requires a kept version to be that of an earlier insert of the event.
- **Cost:** 8 bytes or so for each row of such a write. An erasure still gets a new version, because parts skip the erasures up to a version; it commutes with events. A writer of 4.0.0 ignores the field.
- **The same in `accept-loss`:** Salvaged events followed newer ones. They now keep their versions while they lie within a pending part, and the resolution ends the shard's cursors once more. A coordinator of 4.0.0 would not, so beside one they get new versions.
- **A gap in that fix:** The writer decided for a whole batch, so one duplicate or erased row outside the pending part, from the copy of an earlier loss, gave all rows new versions. An independent model tester found it. It now decides for each row (`test_second_accepted_loss_keeps_the_order_of_rows_from_the_copy_of_the_first`).
- **A refused attempt came first:** If the journals tied, a dead writer restored first, and an event got the position and the tie order of its refused attempt. The insert parts that are not pending now wait for the second turn, and the entries of a former replica until the shard serves. `test_recover_gives_an_event_the_order_of_its_acknowledged_attempt` and the simulator's `commit order` check show it.
- **A returning copy of a pending part** was a new change too, and followed later events of its shipment.
  - **Fix:** Its events keep their versions as those of a salvage do, and every resolution in a serving shard ends the cursors.
  - **The race that had kept this unbuilt:** `accept-loss` can resolve the part while such an insert is in flight, and a cursor opened between the two would miss its events. I had assumed that the insert needs a new condition. The expected head is one already, so the resolution now replaces the head, as an attach does. The writer decides for each attempt instead of each request.
  - **Test:** `test_feed_keeps_the_order_of_a_part_that_returns_after_recover`, `test_cursor_misses_no_returning_event_beside_coordinators_of_4_0`, `ResolutionEndsTheCursorsAndTheInsertInFlight`. No test runs the race itself.
  - **Cost:** A 410 for the shard's cursors when a pending part returns or expires. Its inserts in flight are repeated, and their first attempts go to the quarantine.
- **Open:** Any other event that `quarantine restore` or a late node inserts into a serving shard is a new change. So is one of a pending part beside a coordinator or a writer of 4.0, or from a node without a replica of the shard.
  - For a part that is not pending no order exists that is right: a consumer may already have the later events, so the only alternative is a 410 for each such insert, also of a write that had failed.
