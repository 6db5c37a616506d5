# A restore of another cluster's quarantined segment reversed equal times

**Status.** Fixed by [order stamps](../order-stamps.md): `test_quarantine_restore_keeps_the_tie_order_across_nodes`,
`test_quarantine_restore_orders_own_events_after_a_resent_one`.

- **Found by:** an independent model tester.
- **Symptom:** The cluster had the first of two events of one shipment and time, and the quarantine had
  both. `quarantine restore --allow-foreign` succeeded, and the first was `latest`.
- **Cause:** `QuarantineOrder` looked for the source's ties only in part files. The stored tie therefore
  counted as the cluster's own, which imported rows precede.
- **Fix:** It also opens the intact foreign parts of segments.
- **Cost:** A job that meets a stored tie keeps those parts in memory until it ends.
- **Test:** `test_quarantine_restore_orders_the_events_of_a_segment`.
- **Left in release 3:** Ties in another node's entries, which need a new request between nodes, and in damaged parts.
  The cluster's own entries keep their versions, and so precede a resent tie.
