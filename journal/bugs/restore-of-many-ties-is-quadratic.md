# A restore takes quadratic time for the events of one shipment and time

**Status.** Fixed by [order stamps](../order-stamps.md), which removed the search among the ties.

- **Found by:** an independent model tester, as a lead.
- **Symptom:** On a busy machine, 50,000, 100,000 and 200,000 such events took 2.4, 7.0 and 41 s. 100,000 with distinct times
  took 1.3 s.
- **Cause:** Each batch of at most 896 KiB reads and orders all ties of the backup and of the cluster. That may not be the only cause.
- **Tried:** Batches of at least a quarter of the group, written in pieces of the usual size. Under less load, the three sizes
  took 0.6, 2.1 and 8.8 s, and the largest 9.3 s without the change, so it was dropped. There was no time for a profile.
  Caching the order was rejected, since it would miss a resend during the restore.
- **Test:** None, because tests assert no speed.
