# `--follow` sent a rotated file's last line after the next file

- **Found:** By the model test, once it checked the order in every scenario.
- **Symptom:** An NDJSON file ended without a line end, and was rotated. Its last event was stored after the next file's, so
  with equal times it became `latest`.
- **Cause:** That line is sent once the file has had no writer and no change for a second. Meanwhile the later files were read.
- **Fix:** Later files wait for a closed file that ends within a line.
- **Cost:** Up to a second at such a rotation.
- **Open files:** While a writer had the file open, or without leases, later files still passed that line, and waiting would stop the command
  for as long. But no later byte makes another event of a whole JSON object, so it is now sent at once. The position stays before it, since
  a position lies at a line end. A checksum in the checkpoint keeps it from being sent at each restart. If its line end follows, it is sent once more, as a duplicate.
- **Test:** `test_unterminated_line_of_a_closed_file_precedes_the_next_file`, `test_unterminated_line_of_an_open_file_precedes_the_next_file`,
  `UnterminatedObjectOfAnOpenRotatedFileIsSentOnce`, and `FollowedLogModelTest`, whose check of the order no longer exempts such lines.
