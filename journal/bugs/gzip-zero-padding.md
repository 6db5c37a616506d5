# A gzip file with zero padding saved nothing

- **Found by:** an independent model tester.
- **Symptom:** `waybill ingest` refused a file that `gzip -t` accepts, as a block device or an archiver writes it.
  Release 2 saved its events and then failed.
- **Cause:** The decompressor read the zeros as another member, and since ad58b8e that error precedes the first batch.
- **Fix:** Zeros after a member are skipped, in requests too. Data after them is an error, because they may have
  replaced a member.
- **Test:** `test_zero_padding_after_gzip_is_ignored`.
