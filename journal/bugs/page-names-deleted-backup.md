# The operator page named a deleted backup

- **Found by:** an independent model tester.
- **Symptom:** "Last backup" showed a backup after `backup delete` had removed it.
- **Cause:** The page read only the finished operations, and a deletion needs no cluster.
- **Fix:** Every 10 s the appending coordinator has a node read the descriptor of the latest successful
  backup, and of earlier ones until it finds one. The page skips those with a `lookup_error`. The metric
  still gives the last success, since a backup may have been moved elsewhere on purpose.
- **Cost:** One small read of the backup directory every 10 s. A missing backup is looked up again every
  5 minutes.
- **Test:** `test_page_does_not_show_a_deleted_backup`.
