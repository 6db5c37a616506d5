# A backup to a path that is not UTF-8 went elsewhere

- **Found by:** an independent model tester.
- **Symptom:** The named directory stayed empty, and a sibling with U+FFFD got the backup.
- **Cause:** The request's JSON encoder replaces invalid bytes.
- **Fix:** The command refuses such a path.
- **Cost:** None.
- **Test:** `test_directory_that_is_not_utf8_is_refused`.
