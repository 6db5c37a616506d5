# A restore's erasures removed events that had just been acknowledged

- **Found by:** an independent model tester.
- **Symptom:** Beside a restore of 40,000 erasures, 69 to 84 of about 7,000 events that counted as `inserted` were not
  in the export.
- **Cause:** The restore checked 256 erasures against the stored events, and then wrote them unconditionally.
- **Fix:** The write carries the checked manifest version. The writer drops each erasure that covers an event inserted
  since, in the same step as its duplicate check, and never has such an erasure and a covered event in flight together.
  The second rule is needed in both orders: an event behind the erasure in the commit chain would count as inserted too.
- **Test:** `RestoredErasureTest`, with the mutations `unconditional_erasures` and `no_erasure_conflict`.
- **Cost:** An optional request field, which a writer of release 4.0 ignores. A covered event waits for one more commit.
