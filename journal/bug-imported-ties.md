# Imported events with equal times were misplaced

- **Found by:** two independent model testers, and by reading.
- **Symptom:** A restore put an event before or after both of two that the target had got in one batch.
  If a client resent an event during a restore, it became `latest` ahead of its restored successors. A
  foreign quarantine entry did the same without any resend.
- **Cause:** Ties of one batch had consecutive versions. A restore looked for ties only within the times of
  the parts from before its start. The quarantine looked for none.
- **Fix:** Ties of one batch are eight versions apart. A restore always looks at the current manifest, and
  a quarantine restore asks a replica. Both then call `ImportOrderVersions`. Since versions now run ahead
  faster, an index beyond the 40 bits of an import is ranked like a late epoch.
- **Cost:** A restore from another cluster probes the target's filters for every event. A foreign entry
  needs an upgraded replica of its shard.
- **Test:** `test_imported_order.py`, `TieOrderTest.IndexesBeyondTheImportedBitsKeepTheirOrder`.
- **Open:** Stored versions never change, and rows of one version sort by a frozen hash. So no insert can
  put more rows in order between two stored ties than there are free versions, or any before a row of
  cluster version 1, whose version is 0. A resend between a restore's lookup and its write is missed too.
