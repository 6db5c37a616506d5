# A byte order mark in a later CSV row is stored

- **Found by:** an independent model tester.
- **Symptom:** A file without a header is appended to another. Its mark becomes part of a `status` in the first column.
- **Cause:** `ClassifyCsvRow` removes the mark only to recognize a repeated header.
- **Open:** No fix has been tried. Removing the mark would change the row that a resend produces, so a rejection is the likelier fix.
- **Test:** `test_byte_order_mark_of_a_later_csv_row_is_not_stored`, expected to fail.
