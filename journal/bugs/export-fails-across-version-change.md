# `waybill export` could not resume across a step of an upgrade

Found by an independent model tester.

- **Symptom.** A broken export failed after a rollback to 4.0, after the finalize, or once a later shard's replicas were back on release 3.
- **Cause.** Only some versions can locate the tie that a cursor names. The command restarted the ties only after release 3's error text.
- **Fix.** It restarts them after any resume that has failed without a line, and drops the lines that it has printed.
- **Cost.** Such a resume receives the events of one shipment and time again.
- **Test.** `test_export_restarts_the_ties_after_a_failed_resume`.
