# A backup was `done` with a damaged reused part

- **Found by:** an independent model tester.
- **Symptom:** Its restore lacked 45 of 50,000 events. If the part had erasures, every backup failed instead.
- **Cause:** By default a backup read each reused part only once in 30 days, and `RecordErasures` read an unverified
  copy.
- **Fix:** It reads them all unless the request says `verify_all: false`, and always those with erasures. See
  [backup-integrity](../backup-integrity.md).
- **Test:** `test_backup_skips_a_large_reused_part_only_on_request`.
- **Cost:** Each backup reads the whole of itself again, as in release 3: by the earlier estimate, 96 minutes for a
  replica of 2.3 TB.
