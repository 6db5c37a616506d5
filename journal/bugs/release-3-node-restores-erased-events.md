# A cluster with one node of release 3 restored erased events

- **Found by:** an independent model tester.
- **Symptom:** The restore of a backup from before the source's finalize exited with 0, and returned an erased shipment.
- **Cause:** Only the task of a range checked for erasures, and release 3 ignores them.
- **Fix:** Every node makes that check with the descriptor's, before any range starts.
- **Test:** `test_restore_beside_a_node_of_release_3_returns_no_erased_event`.
- **Cost:** None. A cluster in which no newer node runs still ignores the erasures.
