# A restore of the cluster's own backup reversed equal times

- **Found by:** an independent model tester.
- **Symptom:** A cluster lost two events of one shipment and time, and a client resent the first. A restore
  then succeeded, and the first was `latest`.
- **Cause:** Only another cluster's rows were placed around stored ties. The cluster's own rows kept their
  order versions, which precede that of the resent row.
- **Fix:** Every restore calls [`ImportTies`](imported-ties.md). An own row starts from its own version,
  so it moves, or lacks room, only if one of the backup's ties is stored with a different version.
- **Cost:** The restoring replica repeats the writer's duplicate check, and looks up the ties of the missing
  rows. For 500,000 events, a restore into an empty cluster took 1.0 s before and after, and one into a
  complete cluster 0.3 to 0.6 s before and 0.6 s after.
- **Test:** `test_restore_of_own_backup_orders_events_around_resent_ones`.
