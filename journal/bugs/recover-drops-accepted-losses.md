# `recover` dropped the list of accepted losses

- **Found:** By reading, and then shown on real processes.
- **Symptom:** If `recover` followed an interrupted `accept-loss`, the repeated command failed with "some replica holds each part". The recovery itself salvaged the
  events of the quarantines, but skipped the last copy of a lost erasure.
- **Cause:** The new epoch's manifests had only entries and pending parts.
- **Fix:** They also get the losses of the surveyed journals. A pending part of a recovery has no insert versions, so it overlapped each such part whose loss
  had been accepted, and a second `recover` ignored it. It now matches a loss only by its id.
- **Test:** `test_accept_loss_salvages_an_erasure_from_its_refused_attempt`, `PartCensusTest.AcceptedLossIsKeptAndExcusesNoOtherPendingPart`.
- **Cost:** One more record of the recovery for each shard with a loss.
