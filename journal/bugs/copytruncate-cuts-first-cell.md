# `--follow` stored the rest of a row that `copytruncate` had cut

Found by an independent model tester.

- **Symptom.** The row was stored under the end of its shipment id.
- **Cause.** The copy ended with a whole line, and the rest had every column.
- **Fix.** The first row after a truncation needs the shape of an earlier one, and must not look like the end of a longer one. See
  [followed-file-identity.md](../followed-file-identity.md), which also has the case that stays.
- **Cost.** Four more members in a checkpoint. A valid first row that could be the end of an earlier one is rejected and saved.
- **Test.** `test_rest_of_a_row_that_copytruncate_has_cut_is_not_stored`, `FirstRowAfterATruncationNeedsTheShapeOfAnEarlierOne`.
