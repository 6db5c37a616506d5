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
- **Second fix:** Another model tester restored a backup of release 1 or 2, whose ties share a version.
  `ImportTies` now places each row, by version and tie breaker, so rows with ascending tie breakers share a
  version.
- **No room:** Stored versions never change, and rows of one version sort by a frozen hash. So no insert can
  put every sequence of rows between two stored ties, or before a row of cluster version 1, whose version is
  0. A wider stride would only move that limit. A restore now omits the rows of such a gap, inserts the rest
  and fails; `--allow-reordering` inserts them. It omits the whole gap, so that the result does not depend on
  which batch comes first. Failing at the first such row was rejected, since it would withhold most of a
  backup for one event.
- **Cost:** Such a restore used to succeed, and must now be repeated. Under an older coordinator its error
  calls the backup damaged before it names the cause, and the flag has no effect.
- **Test:** `TieOrderTest`, `test_restore_reorders_events_only_on_request`,
  `test_restore_keeps_the_order_of_an_older_release`.
- **Limit:** A resend between a restore's lookup and its write is concurrent with it, and sorts as a later
  write.
- **Review:** An independent model reviewer confirmed the manual's sentence on which node restores (8219989). It exempts
  only a coordinator that runs an older release, a case that the README of release 3 listed.
  `test_quarantine_restore_orders_the_events_of_a_segment` failed if its writes were 1.5 s apart, because the source
  reused its segment after a merge. It now copies a segment after each write.
