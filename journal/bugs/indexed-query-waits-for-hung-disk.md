# A query that probed an index did not leave a hung disk

Found by an independent model tester.

- **Symptom.** With the reads of one of three disks hanging, a query for an indexed value or a `shipment_id` got a 503 after its whole timeout.
- **Cause.** Only a query's slices had the stall timeout. The probes run before them, as lookup jobs.
- **Fix.** Each probe job has that timeout too. An abandoned job keeps its lookup slot, which bounds their number.
- **Cost.** If the probes of every replica are slower than the stall timeout (250 ms to 2 s), the query first tries each replica once.
- **Test.** `test_indexed_query_avoids_a_hung_disk`.
