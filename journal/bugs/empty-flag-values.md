# An empty flag selected its default

- **Found by:** an independent model tester.
- **Symptom:** With an unset shell variable, `--timezone "$ZONE"` gave the days of UTC, `--token` read without a token,
  and `--dir` acted on the cluster of `WAYBILL_ENDPOINT`.
- **Cause:** The commands took an empty value for an absent one.
- **Fix:** An empty value is a usage error.
- **Tests:** `test_commands_refuse_an_empty_timezone`, `test_empty_argument_does_not_select_the_default`.
