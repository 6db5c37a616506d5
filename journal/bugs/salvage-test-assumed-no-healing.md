# A salvage test assumed that its part never heals

Found by a CI run on a busy machine: in `test_copies_that_are_damaged_in_different_blocks_complete_each_other`, `verify`
reported all three copies as healed and exited with 0.

- **Likely cause.** By an independent model tester's reading, a transfer keeps one donor's verified prefix and takes the rest
  from another. The result is verified against the manifest's checksum, so the healing is right.
- **Fix.** After exit code 0 the test requires the original bytes in every copy, and damages them again. It still ends only
  through exit code 1 and `accept-loss`.
