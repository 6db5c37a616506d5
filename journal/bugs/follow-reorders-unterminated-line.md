# `--follow` sent a rotated file's last line after the next file

- **Found:** By the model test, once it checked the order in every scenario.
- **Symptom:** An NDJSON file ended without a line end, and was rotated. Its last event was stored after the next file's, so
  with equal times it became `latest`.
- **Cause:** That line is sent once the file has had no writer and no change for a second. Meanwhile the later files were read.
- **Fix:** Later files wait for a closed file that ends within a line.
- **Cost:** Up to a second at such a rotation.
- **Open:** While a writer has the file open, or without leases, later files still pass that line. Waiting would stop the command
  for as long as a process keeps the file open. `test_unterminated_line_of_an_open_file_precedes_the_next_file` is expected to fail.
- **Test:** `test_unterminated_line_of_a_closed_file_precedes_the_next_file`, `FollowedLogModelTest`.
