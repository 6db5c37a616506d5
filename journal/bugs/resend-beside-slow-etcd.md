# A resend gets a 503 while etcd is slow

- **Found by:** an independent model tester.
- **Symptom:** With etcd's replies delayed by 1.1 s, 17 of 17 new batches were acknowledged, and 0 of 28 resends.
  At 0.8 s, 29 of 45 resends were.
- **Cause:** `Writer::WriteRows` acknowledges duplicates only after a sync that was sent within `kMaxCutoffAge`.
- **Open:** No fix was tried, for lack of time. The writer could request a sync and wait for it, as a strong read does.
- **Test:** `test_resend_is_acknowledged_while_etcd_is_slow`, expected to fail.
