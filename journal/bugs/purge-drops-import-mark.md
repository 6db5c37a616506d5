# `erase --wait` changed the tie order of a part that an operator had copied

- **Found:** By an independent model tester, by reading.
- **Symptom:** After `erase --wait`, `quarantine restore --tie-order restored-first` put the copied part's events after the stored ties, and exited with 0.
- **Cause:** An entry counted as imported because it had no record. The purge wrote its other rows to a new entry, which has one.
- **Fix:** That record's detail says that the entry is imported. Release 4.0 ignores it.
- **Test:** `test_purge_of_erased_rows_keeps_the_tie_order_of_a_copied_part`.
- **Cost:** None.
