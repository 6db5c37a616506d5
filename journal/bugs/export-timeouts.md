# `export` waits too briefly for a slow page, and too long for absent nodes

- **Found:** By an independent model tester.
- **Symptom:** A page that took 28 s on every node failed the command. With all nodes down, `--timeout 10` took 20 s.
- **Cause:** The attempt that is abandoned for the next endpoint counts toward `--timeout`. That is a cost of
  `bug-stalled-export-tries-one-endpoint.md`, which stays fixed because one stalled node is the likelier fault. And
  `StreamExport` starts its timeout only after `FetchBody` has retried for the same time.
- **Fix:** A stalled stream stays open beside the next endpoint's, and the first that delivers a line cancels the others.
  The client's retries use the export's deadline, and their end is the end of the export.
- **Cost:** A stalled export occupies an export slot on two nodes, and on one more for each doubling of the stall.
- **Tests:** `test_export_waits_for_a_page_that_takes_most_of_its_timeout`, `SlowExportTest`, and
  `test_export_sends_no_request_long_after_its_timeout`, which now counts requests, so that a busy machine cannot fail it.
- **Regression:** A tester's paused node used up `--timeout=10` in one attempt, and no other was asked. The first timeout no
  longer ends the export (`test_export_retries_if_one_attempt_takes_its_whole_timeout`).
