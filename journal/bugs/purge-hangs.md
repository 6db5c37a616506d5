# `erase --wait` never ended, or made a pending part unrecoverable

- **Found by:** an independent model tester.
- **Symptom:** After the crash of an idle shard's writer it waited forever for an undecided part. It also rewrote the
  quarantined last copy of a pending part, whose range then stayed unreadable.
- **Cause:** A job's waits had no end, and absent nodes were reported only after them. `FindNeededParts` ignored pending
  parts.
- **Fix:** A node reports how long it has waited without a change. The purge fails once every unfinished node has done
  so for five minutes, or for 20 s beside an absent node. A timeout on each node was rejected: a follower rightly waits
  for hours while its merger rewrites other shards. Pending parts count as needed.
- **Test:** `test_purge_fails_if_it_waits_for_absent_nodes`, `test_purge_keeps_the_copies_of_a_pending_part`,
  `ErasurePurgeTest`.
- **Cost:** An optional response field.
