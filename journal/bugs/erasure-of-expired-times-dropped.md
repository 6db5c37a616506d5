# An erasure of long-expired times reached no feed, mirror or backup

- **Found by:** an independent model tester.
- **Symptom:** `erase --to` a time over seven days below the cutoff succeeded, and the restore of an older backup
  returned the events.
- **Cause:** The seven days counted from the erased times only, so the first merge dropped the row.
- **Fix:** The merger lowers the merge's cutoff until no erasure of the last seven days expires. Mirrored and restored
  erasures now get an order stamp, which gives their age. See [erasure-lifetime](../erasure-lifetime.md).
- **Test:** `test_erasure_of_expired_times_reaches_the_feed_and_the_backups`.
- **Cost:** Such a merge reads its erasures once more, and leaves its expired events to the next rewrite. A merger of
  release 4.0 still drops the row.
