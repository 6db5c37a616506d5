# Altered copies of events were accepted

Found by an independent model tester.

- **Symptom.** `query --csv` through a terminal ingested back with `\u000a` as text. Text markers passed on
  ids with a space, point or slash, as did a rounded id in a JSON double.
- **Cause.** Nothing marked an escaped row, and the id checks required an alphanumeric remainder.
- **Fix.** Such a row has `escaped` in its marker cell, and is invalid. The id checks apply to any id.
- **Cost.** Real ids of those forms need `check_ids=false`. Older nodes ignore the new word.
- **Not fixable here.** CSV written with `--fields` and ids rounded to trailing zeros look like ordinary input.
- **Tests.** `test_csv_from_a_terminal_is_not_stored_as_an_altered_copy`, `RefusesRoundedAndDecoratedIds`.
