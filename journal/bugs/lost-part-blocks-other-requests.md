# One lost or unreadable part blocked requests outside its range

**Symptom.** An independent model tester found that replicas never caught up while the only holder
of one part could not read its disk, and that a resent batch was refused for good if a lost part lay
between its events.

**Cause.** Any error of a reachable donor meant that it might still supply the part. Duplicates were
confirmed by the hull of their times and hashes.

**Fix.** A donor whose copy stays unreadable on a failing disk answers that it has none. The writer
excludes from the confirmation the unavailable parts whose ranges contain no row of the request; an
older replica ignores that field, and refuses as before.

**Cost.** None.

**Test.** `UnreadableOnlyHolderBlocksOnlyItsPart`,
`ResendOnBothSidesOfAnUnavailablePartIsConfirmed`.
