# Equal times lost their order across concurrent requests

Found by an independent model tester.

- **Symptom.** After `waybill ingest`, `latest` could return the earlier of two events with one time. So it
  could after one batch with over 1 MiB for one shipment and time.
- **Cause.** The command's batches, and a gateway's pieces of one batch, commit in any order.
- **Fix.** The command parses each batch, and holds it while a batch with one of its shipments and times is
  in flight, retries included. A gateway sends the pieces of one such run in turn, and none after a failure.
  A default concurrency of 1 was rejected, since most inputs have no tie across batches.
- **Cost.** The command parses its input: a million events took 1.4 CPU seconds instead of 0.3, and 1.6 to
  2.1 s instead of 0.9 to 1.4 on a busy host.
  A batch that it cannot parse, for an invalid event or a zone that
  its host lacks, is sent alone, because the node may accept more than the command does.
- **Tests.** `test_ingest_keeps_the_order_of_equal_times_across_batches`, `TieKeysTest`,
  `test_large_ties_within_a_batch_keep_its_order`, `PiecesOfOneShipmentAndTimeAreSentInTurn`.
