# Copies that were damaged in different blocks did not heal

- **Found by:** an independent model tester, by reading.
- **Symptom:** The part stayed unavailable until `accept-loss` combined the copies' events.
- **Cause:** A transfer used only intact copies, and verifies a whole section at once.
- **Fix:** If no replica has an intact copy, one with a damaged copy reads each chunk from all of them,
  and takes the majority of each byte. The usual verification against the manifest decides whether that
  is the part.
- **Cost:** A failed attempt reads up to all copies, and is repeated after 3 s and a second for each
  MiB. Two copies have no majority, so they still need `accept-loss`.
- **Test:** `HealingTest.CopiesThatAreDamagedAtDifferentOffsetsAreCombined`,
  `test_copies_that_are_damaged_in_different_blocks_heal_without_a_command`.
