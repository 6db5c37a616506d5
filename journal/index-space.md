# The disk space of indexes

## Problem

All three replicas of a shard build an index at once, so an index that does not fit stops the shard's writes
([the bug](bugs/indexes-fill-disks.md)).

## Options

Only the last one was built. The others were rejected by reasoning.

| option | outcome |
|---|---|
| Check the space in `index add`, finalize and moves | An index's size is unknown until it is built: 0.7 to 100 bytes a row. The data also grows afterwards. |
| Shrink the reservation as the run is written | Removes only the double count. A large run would still refuse merges for minutes. |
| Remove the index when the disk is full | Writes are already refused then, and freeing 65 GB takes two minutes. |
| **Margins above the reserve, and no reservation** | Chosen. One check serves growth and removal, whatever has taken the space. |

## Details

- A margin is the reserve, because one merge can take that much for a moment. It is at least 64 MiB, because the free space is measured every 100 ms, and a build writes up to 40 MiB meanwhile.
- Field indexes are removed one margin before the shipment directory, which every lookup uses.
- After a removal, the build starts again only once the removed size fits. Otherwise a full-size node would build for hours, and remove the result again after the next 4 GiB of events.
- The update is cancelled, not awaited: it may be queued behind copies in the pacer. For the same reason, files are removed on the sync lane.
- A merge of runs needs their size once more. If that does not fit, the later runs are merged by themselves, so their number stays small and the index stays current.
- A removal still waits for the readers of its runs. A cancelled step that is queued behind part merges is one of them.
