# The status showed unknown values as facts

- **Found by:** an independent model tester.
- **Symptom:** Without a coordinator the page showed 0 events, an empty quarantine and seeding replicas.
  A running etcd member without a quorum was "down". After a rollback of its node the page showed a
  script error, and its first alternative link was in its own rack.
- **Cause:** Missing reports became default values, and the stored topology was taken as current.
- **Fix:** Unknown totals are null, and have no metric. The page says "unknown", advises a reload, and
  lists its own rack last. If no member can commit, the problem is "etcd has no quorum".
- **Tests:** `test_operator_page_banner.py`,
  `ClusterHealthTest.EtcdWithoutAQuorumDoesNotCallEveryMemberDown`.
