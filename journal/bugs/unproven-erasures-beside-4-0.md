# Unproven erasures beside 4.0 and after an accepted loss

- **Found:** By an independent model tester, in the [rule for unproven erasures](../unproven-erasures.md).
- **Symptom:**
  1. A writer of 4.0 acknowledged an erasure and then a covered event, and everything crashed before a merge. After the loss of etcd and `recover`,
     all 11 erased events were back. Release 4.0 alone keeps the erasure.
  2. While the writer ran 4.0, `quarantine restore` stored a decided, refused erasure, and left 0 of 10 acknowledged events.
  3. After an accepted loss of erasures, `recover` stored an erasure that was refused later, and left 0 of 10 acknowledged events.
- **Cause:**
  1. The rule assumed that no covered event follows an erasure into the commit chain, which holds only for a writer of 4.1. With 4.1 alone, a
     relay's part of over 256 KiB did the same.
  2. The sender left the decision to the writer, in a field that 4.0 ignores.
  3. The loss was matched only by hash, and the range of a part with erasures is the whole shard.
- **Fix:**
  1. The sender raises the erasure's order version above the covered events of its own part and chain.
  2. Beside a replica of 4.0, the sender runs the writer's check on its own replica.
  3. The erasure's commit version must not exceed the loss's `erasure_version`, which the coordinator sets for an unmerged part.
- **Test:** `test_erasures_beside_4_0.py`, `test_accepted_loss_revives_no_later_refused_erasure`, `UnprovenErasureIsLaterThanTheEventsOfItsPart`, `UnprovenErasureTest`.
- **Cost:** An omitted erasure makes its sender read the later entries of the same process. Beside 4.0, each batch of such erasures waits for a sync.
- **Found on the way:** The writer's check did not report an unreadable part, so `recover` waited for the scrubber (simulator seed 1493). It reports it now.
