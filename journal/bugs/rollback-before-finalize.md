# Before finalize, a `strong` read lacked a write after a rollback of etcd

- **Found:** An independent model tester, with every process on release 4.
- **Symptom:** After a power loss and a restore of etcd, the cluster was healthy with 0 of 100 acknowledged events.
- **Cause:** The reinsertion of [undecided parts](../undecided-parts.md) waited for cluster version 4, although it stores nothing new: version 3 lists the
  unconfirmed shards too. Only a node of release 3 would never report its decision.
- **Fix:** It runs in every cluster version. A node that has registered with release 3 counts as decided once it has checked the log.
- **Test:** `test_strong_read_has_a_write_that_a_restored_log_lacks`, `LogConfirmationTest`.
- **Cost:** As in version 4: two more syncs after a restart of all coordinators, which can also store events that were never acknowledged.
