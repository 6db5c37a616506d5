# Zero-padded numbers leave a numeric range, and sort after all numbers

**Status.** Fixed by the [value order](../value-order.md). Its test passes.

- **Found:** By an independent model tester.
- **Symptom:** With `08`, `11` and `12` in an extra CSV column, `dock<12` omits `08`, `min` is 11 and `max` is `"08"`.
- **Cause:** Only a string that is exactly a JSON number counts as a number.
- **Left in release 3:** No code was tried. A 400, as for `+8`, needs only a case in `ConvertLocalizedNumber`. But the released manual
  promises that `"007"` is a string that no number matches and that sorts after every number, and `test_query_fields.py` and the
  query model assert it. Either fix breaks that promise: one postal code would fail every range over its column.
- **Test:** `test_zero_padded_number_does_not_silently_leave_a_range` was expected to fail.
