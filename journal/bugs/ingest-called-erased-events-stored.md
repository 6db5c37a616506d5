# `ingest` called an erased event "already stored"

Found by an independent model tester.

- **Symptom.** After a mistaken `retract`, the resend looked successful.
- **Cause.** The command never read the reply's `erased`.
- **Fix.** It prints that count apart, and the JSON result has it.
- **Cost.** None.
- **Test.** `test_ingest_does_not_call_an_erased_event_stored`.
