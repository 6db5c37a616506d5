# `status` called a shard writable whose part reads hung on all replicas

- **Found:** By an independent model tester.
- **Symptom:** Every write failed, and `status` reported only `disk_unreliable`.
- **Cause:** A stalled duplicate check only passed the writer role on. If all replicas were degraded, it stayed.
- **Fix:** A replica whose check has made no progress for 5 s reports `is_stalled_writer` while it is still the chosen
  writer, and the shard is then `shard_unwritable`. Unreliable disks on all replicas would be the wrong criterion: writes
  that need no hung file succeed beside them, and a peer that is only slow does not take over either.
- **Limit:** The outage shows once a write has stalled. Older releases neither send nor read the field.
- **Tests:** `test_status_reports_an_outage_if_part_reads_hang_on_all_replicas`,
  `test_stalled_duplicate_check_is_no_outage_after_a_takeover`.
