# An index build found a corrupt part, and nothing healed it

- **Found:** By an independent model tester.
- **Symptom:** `status` stayed healthy, `safe-to-stop` approved another replica, and the index stayed at 66% without an error. `index add --wait` never ended.
- **Cause:** The updater only postponed the part for ten minutes, and its next pass cleared the error.
- **Fix:** It reports the part as every other reader does, keeps the error, and indexes a replaced copy at once. `--wait` fails after 30 s of errors without progress.
- **Test:** `test_build_heals_a_damaged_part`.
