# A test of `accept-loss` depended on its seed

- **Found by:** an independent model reviewer.
- **Symptom:** `HealingTest.AcceptedLossSalvagesRetainedMergeInputs` failed after unrelated changes, and with 45 of 60 seeds.
- **Cause:** It requested the salvage before every replica had learned of the accepted loss. The gateway never does that: it
  waits until no replica lists the part.
- **Fix:** The test waits in the same way. Its assertions are unchanged, and it passes with all 60 seeds.
