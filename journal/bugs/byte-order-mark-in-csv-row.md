# A byte order mark in a later CSV row was stored

- **Found by:** an independent model tester.
- **Symptom:** A file without a header was appended to another. Its mark became part of a `status` in the first column.
- **Cause:** `ClassifyCsvRow` removed the mark only to recognize a repeated header.
- **Fix:** The row is invalid. Removing the mark would store a second copy of each such row that an earlier release has
  stored. A quoted cell and Waybill's own CSV keep their marks, and a line with only a mark is blank.
- **Test:** `test_byte_order_mark_of_a_later_csv_row_is_not_stored`.
