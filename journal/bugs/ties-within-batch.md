# Equal times within a batch had the order of their hashes

- **Found:** By an independent model tester.
- **Symptom:** Of two events with one time in one batch, `latest` returned the earlier for half of the
  shipments.
- **Cause:** All rows of an insert part had one order version.
- **Fix:** The new rows of one shipment and time get rising versions in their order of arrival, and
  the part's commit version is the highest of them, so the next part starts above it. The gateway keeps
  such rows in one piece, because pieces commit in any order. No format changes: the restores already
  stored an order version for each row.
- **Cost:** A shard's versions may run ahead of the log's index. A batch of over 1 MiB is sorted once on
  the gateway. [Larger ties and concurrent batches](ties-across-requests.md) had a later fix.
- **Test:** `test_ties_within_a_batch_keep_its_order`.
- **Stored ties:** They keep their order, which breaks no promise. Release 1 promised only a fixed order, release 2 an
  arbitrary one within a batch, and an upgrade must keep both. Neither stored the order of arrival.
