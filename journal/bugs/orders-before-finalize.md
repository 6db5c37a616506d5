# Before finalize, queries and exports had the orders of release 3

- **Found:** An independent model tester.
- **Symptom:** With every process upgraded, `eta<2027-01-09T18:00:00Z` selected `2027-01-09T15:00:00-08:00`, and `export | ingest` reversed about half of all equal times.
- **Cause:** Both orders waited for cluster version 4, because a replica may go back to release 3 and ignore the request's flag.
- **Fix:** A gateway uses them once every node runs 4.1, and accepts only replies that confirm the order. An export must ask for it. [The design](../before-finalize.md#the-two-orders) says why.
- **Test:** `test_unfinalized_answers.py`.
- **Cost:** After a rollback, release 3 refuses the cursor of such a scan, which must then start again. It refuses that of `waybill export` too, which an independent model tester showed; the command then restarts the last line's ties in row order, and drops those that it has printed.
