# `query --fields` printed an uncomputed aggregate as absent

Found by reading, after an independent model tester's report of mishandled flags.

- **Symptom.** `--group-by status --fields status,sum:weight_kg` printed empty sums, and exited with 0.
- **Cause.** A column that the result lacks looked like a null.
- **Fix.** The command refuses a field that is neither a column of the result nor a path within one.
- **Test.** `test_query_refuses_fields_that_its_groups_lack`.
- **Empty values.** `--from ''` and `--to ''` were ignored, `--fields ''` printed an empty column, and `--where 'dock>'` matched no
  number. Each is now refused (`test_reads_refuse_empty_bounds_and_fields`). An empty `--token` or `--cursor` still means none,
  as in a script's first iteration.
- **Its regression.** A tester's `ÜBERGABE` was refused for the key `übergabe`, because the check folded only ASCII. It now
  matches keys with the code that selects the values (`test_query_fields_match_a_group_key_in_any_letter_case`).
- **Known names.** An independent model tester's `--group-by Status --fields status` printed empty keys, because a known name was
  matched exactly. That now holds only for events (`test_query_fields_match_a_known_group_key_in_another_letter_case`).
