# One lookup after many retractions stopped a shard's writes

Found by an independent model tester.

- **Symptom.** After 100,000 retractions with one shipment and time, one `waybill get` blocked all three event loops for at least 47 s.
  After 200,000 with distinct times, 60,000 corrections took 139 s or failed.
- **Cause.** For each row, `ErasureSet` walked all of the shipment's erasures that did not end earlier.
- **Fix.** A run keeps retractions, reorders and ranges apart. The first two are bisected by hash, time and digest, and the ranges
  form an interval tree. A page that checks its cursor's ties lists at most 18 retractions.
- **Cost.** None known. A retraction takes 48 bytes instead of 56.
- **Test.** `LargeErasureSetTest`; `ErasureSetTest` compares each search with a linear one.
