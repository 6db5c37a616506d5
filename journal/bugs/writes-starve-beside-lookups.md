# Short of CPU time, writes waited for up to 30 s

**Found** by an independent model tester, with the standard load at 48 x 3 on 14 CPUs, and at peak season on saturated machines.

**Symptom.** Two thirds of the write rate, while most lookups were answered. A refused batch took up to 29 attempts.

**Cause.** Lookups and backfills kept their share of the CPUs. The slow calls then caused probes, false verdicts and repeated writes, and the write limit fell to one batch.

**Fix.** Backfills, and on contended CPUs lookups, pause while live batches are slow. Batches take turns by age. See [the design](../cpu-shortage.md).

**Tests.** `RequestAdmissionTest`: `LookupsYieldOnlyToLiveBatchesThatLackCpuTime`, `BackfillYields...`, `RefusedBatchIsPreferredWhenItReturns` and `OneSlowSecondDoesNotShrinkTheLimitsForGood`.
`CallerOnContendedCpusWaitsLongerWithinABound`, and `StallOfARelayOnContendedCpusDoesNotMakeTheGatewaysWriteTwice`.

**Cost.** Lookups and backfills get 429s sooner, also on a gateway whose hypervisor withholds half of its time. On contended CPUs a silent peer is detected up to 400 ms later, and a relay's slow link only by its verdict.
Each batch's first four events are parsed twice, and each event loop reads one file in `/proc` 20 times a second.
