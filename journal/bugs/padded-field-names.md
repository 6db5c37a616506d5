# A padded name or `*` was an absent field

- **Found by:** an independent model tester.
- **Symptom:** `--group-by 'status, carrier'` put all carriers into one null group, `--fields` printed none, and
  `count:*` was 0.
- **Cause:** Each was read as the name of an extra field.
- **Fix:** A query gets a 400 unless a selected event has that field. `--fields` drops leading spaces unless the event
  has the exact name. Trimming always would hide keys that have spaces.
- **Test:** `test_a_padded_name_or_a_wildcard_is_not_an_absent_field`.
