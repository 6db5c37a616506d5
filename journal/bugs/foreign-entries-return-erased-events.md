# `quarantine restore --allow-foreign` stored events that their cluster had erased

- **Found:** By an independent model tester.
- **Cause:** Another cluster's erasures are skipped, so that they remove none of this cluster's events. Each entry is restored by itself, so they did not filter the other entries either.
- **Fix:** A node collects the erasures of other clusters from its quarantine, and a restore and the check before a purge omit the events that they cover. The command reports both counts.
- **Test:** `test_foreign_quarantine_entries_return_no_erased_event`.
- **Cost:** The first foreign entry waits until the node has read every entry's footer. Only the readable erasures in the same node's quarantine count, so purge them last.
