# A resend gets a 503 while etcd is slow

- **Found by:** an independent model tester.
- **Symptom:** With etcd's replies delayed by 1.1 s, 17 of 17 new batches were acknowledged, and 0 of 28 resends.
  At 0.8 s, 29 of 45 resends were.
- **Cause:** `Writer::WriteRows` acknowledges duplicates only after a sync that was sent within `kMaxCutoffAge`.
- **Fix:** The writer requests such a sync, and waits for it as long as for a commit. So does its check for later erasures, which gave up
  after a second. At 1.1 s, 28 of 28 resends were acknowledged.
- **Cost:** A writer that has just lost the coordinators refuses a resend once its sync fails, within 2 s, instead of at once.
- **Test:** `test_resend_is_acknowledged_while_etcd_is_slow`.
