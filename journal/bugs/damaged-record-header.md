# A damaged record header hid an intact part in a live segment

- **Found by:** an independent model tester.
- **Symptom:** With the other holder's disk lost, `accept-loss` salvaged 0 of 500 events, and the
  segment was reused.
- **Cause:** The scan skipped each block without a valid header.
- **Fix:** A block that has the segment's random generation, or whose checksum matches with it, is a
  damaged header. Its payload is quarantined, from where it heals the shard. `accept-loss` also takes a
  `corrupt` entry of a lost part whose footer is damaged.
- **Second fix:** Another model tester damaged the header's size or payload checksum. The entry then had the
  rest of the segment, and healed nothing. The payload now ends with the footer of the part that it holds.
- **Cost:** None. Damage to both the generation and another field is still skipped.
- **Test:** `DamagedHeaderTest`, `DamagedHeaderFieldTest`,
  `SegmentFormatTest.FindsARecordWithAnyDamagedHeaderByte`.
