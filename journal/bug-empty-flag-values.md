# An empty `--timezone` was ignored

- **Found by:** an independent model tester.
- **Symptom:** With an unset shell variable, `query --group-by day --timezone "$ZONE"` printed the days of UTC.
- **Cause:** The commands omit an empty query parameter.
- **Fix:** An empty value is a usage error.
- **Test:** `test_commands_refuse_an_empty_timezone`.
