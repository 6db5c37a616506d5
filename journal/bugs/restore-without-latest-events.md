# A restore exited with 0 without the latest events

- **Found by:** an independent model tester.
- **Symptom:** It joined a running restore of an older backup, took the latest backup from one node's
  outdated copy of the directory, or lost half of the events under a release 1 coordinator.
- **Cause:** Equal specs counted as one request; one node resolved the name; release 1 ignores a task's
  file errors.
- **Fix:** A restore without a name never joins another, and no request joins an operation that is being
  cancelled. The name is the latest that any node sees, so an outdated node fails the next check. While
  a release 1 coordinator is registered, a task fails if manifests are missing.
- **Cost:** One more round of calls. In the last case the restore ends with its first finished range.
- **Test:** `test_restore_of_the_latest_does_not_join_a_running_one`,
  `test_restore_names_a_node_that_sees_an_outdated_copy`,
  `test_upgraded_nodes_do_not_trust_release_1_coordinators`.
