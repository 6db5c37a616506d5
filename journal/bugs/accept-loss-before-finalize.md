# Before finalize, `accept-loss` lost events in backups, reads and resends

- **Found:** An independent model tester, with every process on release 4.
- **Symptom:** A backup was `done` with 0 of 29,894 events, `strong` counts fell to 0 during the salvage, and a resend was acknowledged and not stored.
- **Cause:** Cluster version 3 cannot record the part as pending, so nothing waited for the salvage.
- **Fix:** The gateway and the coordinator refuse the removal, and name `upgrade finalize`, which an unavailable part does not prevent. A dry run, and the
  salvage of an earlier loss, still work.
- **The fix's own bug:** An independent model tester found that the upgrade then halted, since no replica that lacks a part is safe to rely on. Before finalize, the
  check before a stop now ignores the parts that every replica reports as unavailable.
- **Test:** `test_accept_loss_is_refused_until_the_finalize`, `AcceptedLossTest`, and the mixed-version simulator, whose two exemptions are gone.
- **Cost:** The operator must finalize first, or roll back and use release 3's command.
