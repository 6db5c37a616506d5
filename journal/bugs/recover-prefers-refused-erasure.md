# `recover` inserted a refused erasure before the events that followed it

- **Found:** By an independent model tester.
- **Symptom:** A writer died with a refused erasure, its peers acknowledged five more events, and everything crashed before a journal had that commit.
  After the loss of etcd and `recover`, the shipment had 0 of 10 events.
- **Cause:** The journals tied, so the former writer restored first, and its erasure found no later event yet.
- **Fix:** At first only the erasures of a part that is not pending waited for the second turn, which failed beside an absent replica. Now every unproven
  erasure waits until all replicas have inserted the events of the pending parts.
- **Test:** `test_recover_inserts_acknowledged_events_before_a_refused_erasure`.
- **Cost:** Such an entry is read twice. [Some histories](../unproven-erasures.md#limits) keep the race.
