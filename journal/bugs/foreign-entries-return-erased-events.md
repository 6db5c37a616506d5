# `quarantine restore --allow-foreign` stores events that their cluster had erased

- **Found:** By an independent model tester.
- **Cause:** Another cluster's erasures are skipped, so that they remove none of this cluster's events. Each entry is restored by itself, so they do not filter the other entries either.
- **Open.** The command now reports the skipped erasures. A fix would collect them first, as `restore` does. It has not been tried.
- **Test:** `test_foreign_quarantine_entries_return_no_erased_event`, an expected failure.
