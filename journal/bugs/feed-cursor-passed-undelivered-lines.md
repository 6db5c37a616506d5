# `changes --cursor-file` skipped changes after a crash

Found by an independent model tester.

- **Symptom.** A killed pipeline lost 160 of 200 changes, and a file 2,000 of 2,000 after a power loss.
- **Cause.** The cursor was saved once a page was in a kernel buffer.
- **Fix.** It is saved once a file is synced and still has a name, or a pipe or socket is empty and still has its reader. A file's cut last line is ended first, or it would spoil the first repeated change. No evidence exists of what a reader has processed, so the manual's first recipe writes a file, and a job uses `follow_changes`.
- **Cost.** A sync for each page. A pipe is drained between pages, and a parent that waits for the command before it reads now blocks.
- **Test.** `test_feed_delivery.py`.
