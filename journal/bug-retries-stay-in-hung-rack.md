# Retries stayed in a hung rack

Found by an independent model tester.

- **Symptom.** With six endpoints and one paused rack, a third of all commands failed.
- **Cause.** The fixed stride after a timeout shared a factor with the number of endpoints.
- **Fix.** A distant and an adjacent endpoint follow in turn, and one that has just timed out comes last.
- **Cost.** None.
- **Test.** `LeavesAHungRackWithinThreeAttempts`.
