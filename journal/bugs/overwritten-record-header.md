# An overwritten record header hid the only copy of a part

**Status.** The later case is fixed with [pending parts](../pending-parts.md). Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** With all 64 bytes of the header damaged, `accept-loss` salvaged no event of an intact payload.
- **Cause:** Only the header's generation or checksum identified a damaged record.
- **Fix:** The scan also searches the gaps between records for part footers, which give a record's start. It
  quarantines such a record if it is intact or precedes a valid one, and an intact one then heals the shard.
  It skips a header that confirms an earlier generation, and a first block of zeros, which is a purged record.
- **Regression:** A second model tester showed that a damaged part after the last record can remain from an
  earlier generation, so a healthy node reported corruption. Such a part is skipped again.
- **Second fix:** A third model tester zeroed the first 512 bytes of a last record, and `accept-loss` salvaged 0 of
  1,500 events. No byte distinguishes such a record from a purged or recycled one, but the manifest does. The store pins
  these ambiguous records until the replicas have current manifests. It quarantines one if a manifest lists the part id
  of its footer, and the node has no other copy.
- **Cost:** An overwritten header of an earlier generation, or a write that lost its first sector in a power
  loss, makes a needless quarantine entry. A purged entry can return at a restart while the node still lacks its live part.
- **Test:** `test_record_with_an_overwritten_header_heals_the_shard`, `OverwrittenHeaderTest`,
  `test_intact_blocks_of_a_record_without_a_header_are_salvaged`.
- **Left in release 3:** A fourth model tester lost etcd too. `recover --allow-data-loss` reports the loss and omits the part from
  the new manifest, so its ambiguous record is discarded: `test_recover_quarantines_a_record_without_a_header`.
  Not tried, for lack of time: also keeping the record if a journal of an earlier epoch lists the part.
