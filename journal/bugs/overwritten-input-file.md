# A file that was overwritten during `ingest` gave an event of neither version

- **Found:** By an independent model tester, with `cp` onto the file.
- **Symptom:** The command exited with 0. It had stored the start of the old file, the end of the new one, and a row joined from both.
- **Cause:** It continued at its offset in the new contents.
- **Fix:** After each read, and at the end, it reads the previous 128 KiB again, and fails if they differ. A comparison of
  the modification time would also refuse appends. If those bytes are equal, the row that spans the offset is the new file's.
- **Cost:** One more read of the file, from the page cache.
- **Test:** `test_file_that_is_overwritten_during_ingest_gives_no_joined_event`.
