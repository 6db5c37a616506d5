# Large events did not ingest back

Found by an independent model tester.

- **Symptom.** The export or CSV output of an accepted event of 900 KB exceeded the text limit.
- **Cause.** The bound assumed that escaping never lengthens a string, and marked CSV had no exemption.
- **Fix.** Both may have 6 MiB, the worst escaping. The stored form keeps its limit.
- **Cost.** A reader buffers up to 6 MiB of one record instead of 2. The allocator kept those buffers, which took
  `test_decompression_bomb` to 265 MiB, so a reader now returns its buffer to the system (164 to 172 MiB in five runs).
- **Tests.** `ExportOfControlCharactersIsAccepted`, `MarkedRowMayExceedTheTextLimit`.
