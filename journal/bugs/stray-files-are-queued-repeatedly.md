# A long backlog of stray files failed `verify`

Found by CI, where `test_verify_waits_for_a_quarantine_backlog` failed once after 267 s. The output was lost. Both causes
below were reproduced.

- **First cause.** A file without a part id got another quarantine request at each directory check, every 5 s, until it had
  moved. So the queue grew quadratically. The extra requests add no entry, so `verify` took the time that they needed for a
  stall: after a backlog of 200 s it reported "a file has not reached the quarantine".
- **Fix.** A path has one pending request. The syncs and their order are unchanged.
- **Second cause.** A move takes five sequential syncs. With 4,000 files, the test's command timeout of 240 s asserted that a
  sync takes under 12 ms. On a fast disk, nothing ensured that the backlog outlasted the timeout of `verify`.
- **Replaced test.** It has the same files, in a tmpfs. Hung syncs stretch the backlog to at least 15 s, `verify` must still
  run then, and the test times out only without progress.
- **Not done.** Batched directory syncs would still leave two syncs for each file.
- **Test.** `StrayFileHasOnePendingQuarantineMove`, `test_verify_waits_for_a_quarantine_backlog`.
