# `ingest` ignored what a 503 had confirmed

Found by an independent model tester.

- **Symptom.** "Saved 0 events" although half were saved; after a successful retry they counted as duplicates.
- **Cause.** Only a final 200 was read.
- **Fix.** `BatchOutcome` adds up all attempts. Duplicates that an unconfirmed attempt may have inserted are reported as uncertain.
- **Cost.** None.
- **Tests.** `BatchOutcomeTest`, `test_failed_ingest_reports_the_events_that_a_503_has_confirmed`.
