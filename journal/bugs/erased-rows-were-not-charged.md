# A lookup of a large erased shipment decoded all of it on the event loop

Found by an independent model tester. The lost export rows were found by reading.

- **Symptom.** After the erasure of a shipment with 5 million events, lookups of it delayed writes by 7 to 24 s.
- **Cause.** The scanners dropped an erased row before the visitor, which alone charged rows. Feed and export pages had the same gap.
- **Fix.** The scanners pass erased rows to a second visitor, which charges them. A lookup skips the blocks within an erased range, and
  a worker tests its deadline every 4,096 rows.
- **Also.** An export page could reach its budget at a row that a limited key may not read. The next page then skipped the remaining
  events with that shipment and time, including the key's own. Such a page now continues with those ties.
- **Cost.** One more request for such a page.
- **Test.** `ExaminedRowsTest`.
