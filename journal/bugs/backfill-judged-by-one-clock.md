# A node with a fast clock took live batches for a backfill

Found by a model developer, by reading.

- **Symptom.** On a node whose clock was over a minute ahead, live batches shared the limits of a backfill.
- **Cause.** The gateway and the writer compared event times with their own clock.
- **Fix.** Both use the median of the nodes' clocks.
- **Cost.** None.
- **Test.** `CongestedBackfillDoesNotRefuseLiveBatches`.
