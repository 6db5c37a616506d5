# An idle cluster refused a batch at every attempt

Found by an independent model tester.

- **Symptom.** A resent batch of 6 MB, whose duplicate checks took over a second each, always got a 503.
- **Cause.** Four pieces went to a writer with two slots, and one refusal ended the batch.
- **Fix.** A refused piece waits for the batch's other calls, and is sent again if one has succeeded. Each
  retry needs another saved piece, so the retries are bounded.
- **Cost.** Under overload, a large batch that makes progress holds its memory for longer.
- **Test.** `BatchIsNotRefusedBecauseOfItsOwnPieces`.
