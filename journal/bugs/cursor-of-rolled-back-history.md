# Cursors of a rolled-back history were accepted

Found by an independent model tester.

- **Symptom.** After a rollback of every directory, a timeline's second page was an empty 200. A feed cursor got its 410, but after 1,040
  takeovers a 200, and skipped stored events.
- **Cause.** A page cursor had a log index and no history id. A node knew only the last 1,024 runs of the log, and took older positions as valid.
- **Fix.** A page cursor [carries bits of the history id](../cursor-history.md), and a replica checks it beside the client's token. A node gets every run at
  its start, and keeps them.
- **Cost.** A cursor has upper-case digits. A node holds 48 bytes for each takeover of the epoch, and checks the last 262,144.
- **Test.** `test_page_cursor_of_a_rolled_back_history_is_refused`, `test_pages_continue_between_release_4_0_and_this_one`,
  `NodeWithoutRunsGetsAllOfThem`, `KeepsTheRunsBeforeAnOverlappingList`.
