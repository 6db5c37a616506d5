# Before finalize, an interrupted `recover` hid the loss of a recent write

- **Found:** An independent model tester.
- **Symptom:** `recover` was interrupted, and every copy of a part that no journal listed was then destroyed. The next `recover` found nothing to do, `status` was healthy, and a strong export had 0 of 100 events.
- **Cause:** The log of cluster version 3 cannot list [pending parts](../pending-parts.md), so only the memory of the command knew of them.
- **Fix:** `recover` stores the list on each restoring node before it writes the epoch. The shard keeps restoring, and reports `parts_unavailable`, while a listed part has no copy. A later survey reads the list too. [The design](../before-finalize.md#the-interrupted-recover) has the options.
- **Test:** `test_unfinalized_recover.py`.
- **Cost:** One request and one synced file for each node in such a recovery. A replica of release 3 keeps no list, so the loss stays hidden if the last copy is destroyed after every upgraded replica has reported.
