# An erasure or a split rewrote parts at up to twice their size

- **Found:** By an independent model tester.
- **Symptom:** Erasing 0.2% of the shipments turned slices of 33 MiB into 65 MiB, which filled all three disks.
- **Cause:** The encoding followed only the size of the merge. One slice of a large day is a small merge, and got the LZ4 and the small blocks
  that are meant for parts which are merged again within seconds.
- **Fix:** Rows that have the large encoding keep it. No format stores the encoding, so `HasLargeEncoding` derives it from the first section: from its
  row count, or for wide rows from the compression of its blocks. Extrapolating the day's size from the slice's hash range was rejected,
  because a split lowers that size for good.
- **Test:** `RewriteOfALargeGroupsSliceIsNoLarger`.
- **Cost:** One more read of a block list for each merged input. A part that falls below a million rows still gains a row filter, of 1.25 bytes a row.
