# A move dropped the erasures that `accept-loss` had yet to apply

- **Found:** By an independent model tester.
- **Symptom:** Every copy of a part with erasures was destroyed, and a `shard merge` waited. In 2 of 11 runs, `accept-loss` returned 23 erased shipments, although no process had restarted.
- **Cause:** A move waited only while the lost part was live. Once it was pending, all replicas could move before the salvage, and only the old ones had the erasures in memory.
- **Fix:** A running replica is not released while the others report a pending part. Holding back their `complete_version` was rejected by reasoning: it would
  also keep a dead replica, which `accept-loss` needs an answer from.
- **Test:** `test_replicas_with_lost_erasures_stay_until_accept_loss_has_applied_them`.
- **Cost:** A move also waits for a pending part without erasures, as it does for a live part without a copy. The reports do not tell them apart.
