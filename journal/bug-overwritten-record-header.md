# An overwritten record header hid the only copy of a part

- **Found by:** an independent model tester.
- **Symptom:** With all 64 bytes of the header damaged, `accept-loss` salvaged no event of an intact payload.
- **Cause:** Only the header's generation or checksum identified a damaged record.
- **Fix:** The scan also searches the gaps between records for part footers, which give a record's start. It
  quarantines such a record if it is intact or precedes a valid one, and an intact one then heals the shard.
  It skips a header that confirms an earlier generation, and a first block of zeros, which is a purged record.
- **Regression:** A second model tester showed that a damaged part after the last record can remain from an
  earlier generation, so a healthy node reported corruption. Such a part is skipped again.
- **Cost:** An overwritten header of an earlier generation, or a write that lost its first sector in a power
  loss, makes a needless quarantine entry. A record whose whole first block reads as zeros is still skipped.
- **Test:** `test_record_with_an_overwritten_header_heals_the_shard`, `OverwrittenHeaderTest`.
- **Open:** A zeroed first block, and a last record with damage in header and payload:
  `test_intact_blocks_of_a_record_without_a_header_are_salvaged`.
  The latter is the cost of the regression's fix. A third model tester zeroed the first 512 bytes of a last
  record: `accept-loss` salvaged 0 of 1,500 events, against 1,436 before that fix. The loss is reported.
  Not tried: keeping such a record if the manifest lists the part id of its footer.
