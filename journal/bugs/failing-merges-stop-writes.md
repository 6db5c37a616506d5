# A shard with a quorum refuses writes if all merges fail

- **Found by:** a model's review of the manual's limits.
- **Symptom:** With EIO for each merge output on all replicas, writes got a 429 after 64 MiB.
- **Cause:** Insert parts stay in memory until they are merged, so the writer allows 64 MiB or 4,000 of them. By reading, the
  coordinator also refuses commits to a shard with 150,000 parts.
- **Open:** No fix was tried. Nodes would have to evict insert parts from memory and read them from their segments.
- **Test:** `test_shard_accepts_writes_while_all_merges_fail`, expected to fail.
