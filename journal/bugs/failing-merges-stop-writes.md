# A shard with a quorum refused writes if all merges failed

- **Found by:** a model's review of the manual's limits.
- **Symptom:** With EIO for each merge output on all replicas, writes got a 429 after 64 MiB or 4,000 commits, which is 13 s of
  the standard load in small batches.
- **Cause:** That limit lets slow merges catch up with a flood, and applied to failing ones too. The first guess, that insert parts
  stay in memory until their merge, was wrong: the store moves each to a file after 10 s.
- **Fix:** Two failed insert merges without a successful one exempt the present backlog, and the replica tells its peers in an
  optional field. The exemption shrinks with the backlog, so writes also continue while it is merged. Exempt parts add a pause
  of 20 ms for each 4,000 to every group commit, so that they grow more slowly.
- **Rejected, by reasoning:** A flag that the next merge clears: writes would stop until the whole backlog was merged. Counting only the bytes in
  memory: a flood would then have no limit. Reading parts from their segments: a restart of any release loads them all.
- **Test:** `test_shard_accepts_writes_while_all_merges_fail`, `MergeBacklogTest`. The expected failure that it replaces also blocked
  the files of unmerged parts, and accepted any error but the 429. The new one requires that every batch is saved.
- **Cost:** Lookups test every insert part. With 10,400 events/s and 625 lookups/s on an overloaded machine (load average 128), 160 s
  of failures left 9,039 parts and nodes of 185 MB. No write failed, and the longest waited 1 s, but lookups waited up to 22 s. The backlog was
  merged within 10 s. One run.
- **Limits:** Writes stop at 32,000 insert parts, after about 40 minutes of continuous commits (calculated), and at 96 MiB
  if the writer cannot create any part file. Merges that hang count as slow ones. A writer of 4.0 has the old limit.
