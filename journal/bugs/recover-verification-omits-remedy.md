# The final verification of `recover` did not name `--allow-data-loss`

Found by CI, as an intermittent failure of `test_recover_names_a_part_whose_copies_are_all_damaged`.

- **Symptom.** For a part without an intact copy, `recover` named `--force --allow-data-loss` in some runs only.
- **Cause.** Two checks report such a part: the restore of the shard, if it has to read the part, and otherwise the final
  verification. The second message omitted that remedy, although it works there too.
- **Fix.** Both messages name it.
- **Test.** `test_recover_fails_for_a_damaged_part_that_no_restore_reads` always reaches the final verification, and runs
  the remedy. In the test that found the bug, timing decides between the two checks.
