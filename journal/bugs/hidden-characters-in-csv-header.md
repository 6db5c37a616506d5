# A tar header or a second byte order mark became part of a column name

- **Found by:** an independent model tester.
- **Symptom:** From a `.tar.gz` file, or a file with a quoted or second mark, `event_id` was stored as an extra field.
  The original file then stored a second copy of each event. `status` before a no-break space did the same.
- **Cause:** A column name could have any characters.
- **Fix:** Such a header is refused. Repairing the name would store a second copy when a stored file is sent again.
- **Test:** `test_hidden_characters_do_not_become_part_of_a_column_name`.
- **Mixed padding:** A later tester passed the check with a space before the no-break space, and with one inside a name.
  Both are refused too.
