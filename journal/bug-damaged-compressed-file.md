# A damaged compressed file stored altered events

Found by a model's audit of the manual.

- **Symptom.** After a flipped bit in a `.gz` file, `waybill ingest` saved altered events and then failed.
- **Cause.** The checksum follows the data, and batches were sent as they were decoded.
- **Fix.** A regular file is decompressed once before anything is sent.
- **Cost.** A second read and decompression. Intact members before a damaged one are no longer saved.
- **Still open.** A pipe cannot be read twice, and its events are due within 200 ms. For the same reason its `1.250` is saved
  before a later decimal comma shows. Reading a fast pipe ahead into a temporary file would narrow both, and was not tried.
  The events before a truncation are still saved, although no checksum covers them, and damage can look like a truncation.
- **Tests.** `test_command_saves_nothing_of_a_file_that_fails_its_checksum`. Expected to fail:
  `test_unverifiable_compressed_input_stores_no_altered_event`, `test_grouped_digits_from_a_pipe_are_not_stored_as_a_fraction`.
