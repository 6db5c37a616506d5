# An ingest got the counts of a retraction with the same key and body

- **Found:** By an independent model tester, with an `Idempotency-Key` that is derived from the body.
- **Symptom:** `inserted: 10`, although all 10 events were erased.
- **Cause:** The request's digest covered the key and the body, but not the route.
- **Fix:** A retraction has another seed. That of an ingest stays, so its repeats find their receipts through a gateway of 4.0.0.
- **Test:** `test_ingest_does_not_get_the_receipt_of_a_retraction`.
- **Cost:** During the upgrade, a retraction that is repeated through the other release counts its own first attempt as duplicates.
