# `recover` reported an old, damaged quarantine entry as a possible loss

- **Found:** The simulator, seed 200781.
- **Symptom:** Beside an absent replica, it needed `--allow-data-loss` although nothing was lost.
- **Cause:** The survey took each `unknown` insert part for a write that only a lost record had committed.
- **Fix:** It skips an entry that a replica of a confirmed shard has quarantined, since the manifest then had the rows of every acknowledged part.
- **Test:** `test_recover_ignores_an_old_damaged_quarantine_entry_beside_an_absent_node`.
- **Cost:** None. In cluster version 3 release 3 may have made the entry, so the report remains there.
