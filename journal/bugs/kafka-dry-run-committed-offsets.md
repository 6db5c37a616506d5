# A dry run committed its offsets at its exit

Found by an independent model tester.

- **Symptom.** The next dry run printed none of those records.
- **Cause.** One of two calls of `ReleaseBatches` lacked the test.
- **Fix.** `PrepareRelease` decides for both.
- **Cost.** None.
- **Test.** `test_dry_run_prints_the_events_and_commits_nothing`.
