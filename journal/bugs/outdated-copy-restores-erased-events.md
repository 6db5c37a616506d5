# A node with an outdated copy of the directory restored erased events

- **Found by:** an independent model tester.
- **Symptom:** The restore of a named backup exited with 0, and stored 10 erased events.
- **Cause:** The nodes' views were compared only to find the latest backup, and each node listed the erasure records by
  itself.
- **Fix:** Records are never deleted, so the restore takes the highest count that any node sees, and every task requires
  it.
- **Test:** `test_restore_names_a_node_that_sees_an_outdated_copy`.
- **Cost:** A named restore also asks every node first.
