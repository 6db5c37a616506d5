# The commands failed on a nonblocking pipe, and lost the cause of an output error

- **Found:** By an independent model tester.
- **Symptom:** A slow reader of an inherited `O_NONBLOCK` pipe failed `export`. A table on a full device gave "cannot write the output: Success".
- **Cause:** `stdout` takes `EAGAIN` for an error, and keeps only a flag of an earlier failure.
- **Fix:** The output stream has its own write function, which polls after `EAGAIN` and records `errno`.
- **Tests:** `test_export_waits_for_a_full_nonblocking_pipe`, `test_large_table_names_the_cause_of_an_output_error`.
- **Standard error:** Another independent model tester showed that it dropped text after `EAGAIN` too. It now uses the
  same write function (`test_ingest_lists_every_rejection_on_a_slow_nonblocking_pipe`).
