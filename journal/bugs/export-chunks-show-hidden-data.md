# An export's chunks showed a limited key the amount of hidden data

- **Found:** By an independent model reviewer, who refuted "its timing would show them anyway": timing is noisy, and framing is exact.
- **Cause:** Each replica's page became one HTTP chunk and one flush of the compressor, and hidden rows and fields decide where a page ends.
- **Fix:** For a limited key, a chunk ends with the line that fills 256 KiB. Before an error, the buffered lines are sent.
- **Limit:** A scan that fills no chunk in a second sends what it has, or proxies and clients would time out. That shows its progress, as
  response times do.
- **Cost:** A limited key's lines can wait for a second and one page.
- **Test:** `test_export_chunks_do_not_depend_on_hidden_data`.
