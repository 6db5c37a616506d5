# Aggregates skipped numbers with a decimal comma

Found by an independent model tester.

- **Symptom.** The extra values `12,5`, `1.250` and `3` summed to 4.25.
- **Cause.** An extra field keeps its text, and a string that is no JSON number was skipped in silence.
- **Fix.** An aggregate over such a string gets a 400 that names the field and the text, as does a condition
  whose result depends on it. Converting at ingest would change the identity of resent rows.
- **Cost.** Such queries fail instead of answering. Older replicas do not refuse.
- **Tests.** `test_an_aggregate_refuses_numbers_in_another_notation`, `test_a_condition_refuses_a_number_in_another_notation_that_may_match`.
