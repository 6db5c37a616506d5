# Sums still skipped or misread text

**Status.** A `1.250` that release 1 or 2 has stored is a [limit](../../docs/guarantees.md#limits). The tests that need those
releases are deleted.

Found by an independent model tester.

- **Symptom.** An extra column with only values like `1.250` was summed as 1.25, even with
  `decimal_comma=true`. A sum skipped `12,5-`, and in cluster version 1 the numeric strings among numbers.
- **Cause.** A row does not record its file's decimal mark. Only listed notations were refused. The check of
  cluster version 1 ran only after a result without values.
- **Fix.** Ingestion, which alone knows the mark, refuses such a cell. Converting it would store a resent row
  twice. A sum refuses every string with a digit that is no JSON number. In cluster version 1 the gateway
  first counts the strings that start like a number, with a range that release 1 evaluates too.
- **Cost.** Such events and queries get a 400, also where the cell is no amount. In cluster version 1, each
  summed extra field takes another query. Cells that earlier releases stored as `1.250` cannot be told from 1.25.
- **Tests.** `test_extra_column_with_only_grouped_digits_is_not_summed_as_fractions`,
  `test_a_sum_refuses_text_that_may_be_a_number`, `test_a_trailing_minus_may_make_a_number_negative`,
  `test_version_1_answers_as_release_1_or_refuses`.
- **Cluster version 1, again.** The range missed `+5` and `EUR 5`, and a numeric condition skipped numeric strings if any
  number matched. The gateway now fetches the field's distinct strings, and refuses if one has a digit, or would match as
  a number. Each such condition takes another query, for a scan only over the times of its page
  (`test_version_1_refuses_to_skip_a_number_in_a_string`).
- **Why a stored `1.250` stayed in release 3.** Release 2 stored the same row for that cell with either decimal mark, and kept
  nothing about its file. So a sum that refuses it also refuses every correct amount with three decimals, in new data too,
  since merges mix old and new rows and row identity is frozen
  (`test_grouped_digits_that_release_2_stored_are_not_summed_as_a_fraction`, then expected to fail).
- **Its regression.** A tester's lookup of an id among 100,000 others was refused for too many strings. Only strings that
  start like a number count now. Checking only a number's own spelling beyond that limit was undone: another tester
  showed that `12.5` then missed `12.50` with a 200. So a number among more than 100,000 numeric strings was refused until the finalize, as was
  any number beside a numeric string in a field named `day`, which cannot be a group key.
- **Its fix.** Such a field's strings are now listed one query at a time, up to 60
  (`test_version_1_compares_a_field_with_the_name_of_a_time_bucket`). Once no node runs release 1, the replicas select only the
  strings that match as numbers (`test_version_1_finds_a_number_among_more_strings_than_a_query_has_groups`). Release 1 cannot, and
  listing all strings in ranges would take a scan for each 100,000, so the refusal stays beside it
  (`test_number_is_found_among_many_strings_beside_a_release_1_node`, then expected to fail).
- **Review.** An independent model reviewer confirmed that 4cc780e had to drop the lookup that missed `12.50`. But the
  expected failure would also hide a wrong count, so the passing test now requires the exact count or the refusal.
- **Plus signs and leading points.** A tester's `+12` and `.5` were silently strings in a range, `min` and `max`. They now get the
  400 of `12,5` where they decide a result, since `+49301234` may also be a phone number
  (`test_a_plus_sign_or_a_leading_point_may_spell_a_number`).
