# A backfill caused the refusal of live batches

**Status.** Both later cases are fixed, by the [admission queue](../admission.md). `test_backfill_refuses_no_live_batch` has
replaced their tests.

Found by an independent model tester.

- **Symptom.** 35 to 41% of live batches got a 503 for "late or repeated events".
- **Cause.** The writer classified a batch by its candidate rows, and beside a backfill its probe budget ends
  early and makes every row a candidate. The gateway classifies by age.
- **Fix.** A batch is a backfill only if over a quarter of its rows are also over a minute old.
- **Cost.** A resent batch of recent events shares the live queue.
- **Test.** `RecentRowsAreNoBackfillHoweverManyAreCandidates`.
- **Partly late batches.** A later tester's backfill refused 6% of the live batches that had a third of late events, since
  the writer judged by a quarter of the events and the gateway by the first eight. The gateway now sends its verdict, and
  such batches have their own queue (`BackfillDoesNotRefuseALiveBatchWithManyLateRows`).
- **Left in release 3.** `IsLateBatch` judges by the first eight events. A third tester's backfill refused 12 to 17% of such batches if
  they were in time order (`test_backfill_refuses_no_live_batch_that_starts_with_late_events`), and 22 to 27% if each
  backfill batch started with a current event.
- **A reverted attempt.** 0d2acd1 called a batch late if over seven eighths of all its events were, and sampled 32 offsets before
  the parse. A backfill whose batches ended in 14% of current events then used the live window, and a tester's refusals of
  large live batches rose from 21% to 75%. A threshold of a half, or a third window for mixed batches, was not tried.
- **Left in release 3.** A fourth tester's backfill refused 26 to 50% of small live gzip batches, and no uncompressed one. `ParseOnWorkers`
  refuses by `parse_budget` if any window is congested, before it knows a batch's age
  (`test_backfill_refuses_no_compressed_live_batch`). No fix was tried, for lack of time. It could classify by the first step's rows.
