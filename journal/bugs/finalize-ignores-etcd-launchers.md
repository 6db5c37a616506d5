# Finalize ignores etcd launchers of release 2

- **Found by:** an independent model tester.
- **Symptom:** Finalize succeeded beside them. After a loss of the quorum, two such members with every record did not resume,
  and `status` said falsely that a node had seen records that they lack.
- **Cause:** Launchers do not register, so finalize cannot check them. Why their proof fails was not traced.
- **Fix:** etcd publishes its command line, in which the launcher names its version, and finalize reads it. At first a member that did
  not answer passed. Now one that times out counts as the coordinator last saw it, which it checks once in each Raft term. Any other
  is unknown, and finalize names it.
- **Cost:** A stopped member must be started or replaced before a finalize, whatever its release.
- **Tests:** `test_finalize_names_a_launcher_that_was_rolled_back`, `test_finalize_names_a_stopped_launcher_of_the_previous_release`.
