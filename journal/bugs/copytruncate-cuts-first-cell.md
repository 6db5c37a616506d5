# `--follow` stored the rest of a row that `copytruncate` had cut

Found by an independent model tester.

- **Symptom.** The row was stored under the end of its shipment id.
- **Cause.** The copy ended with a whole line, and the rest had every column.
- **Fix.** The first row after a truncation needs the shape of an earlier one. See
  [followed-file-identity.md](../followed-file-identity.md), which also has the case that stays.
- **Cost.** Two more members in a checkpoint. A valid first row with a new, shorter shape is rejected and saved.
- **Test.** `test_rest_of_a_row_that_copytruncate_has_cut_is_not_stored`, `FirstRowAfterATruncationNeedsTheShapeOfAnEarlierOne`.
