# The feed took quadratic time within a large shipment

- **Found:** An independent model tester.
- **Symptom:** 2,000 to 5,000 changes a second in a shipment of 3 million events.
- **Cause:** Each page decoded all rows of its shipment, because a part does not sort them by commit version.
- **Fix:** A page [reads only the blocks](../change-feed.md#a-large-shipment) whose times may hold its changes.
- **Test:** `ChangeSelectionTest`, and `test_feed_page_costs_no_more_within_a_large_shipment`.
- **Cost:** A page that continues a shipment reads its index twice.
- **Open:** Equal or random times, also in an export: `test_large_shipments.py` has the expected failures.
