# A full node hid from `recover` that both holders were old copies

- **Found by:** a lead from a code review, which a test confirmed.
- **Symptom:** Both holders of a write ran on old copies of their directories, and the third replica's disk was full.
  `recover` exited with 0 and without the write, although a coordinator had seen its commit.
- **Cause:** [The comparison with the coordinators](recover-beside-two-old-copies.md) ran only if every replica
  restores, on the assumption that the others are current or `--allow-absent` was passed. A full node whose journal
  enters the census needs neither.
- **Fix:** The comparison runs whenever every replica's journal is in the census.
- **Test:** `test_recover_notices_two_old_copies_beside_a_full_node`.
