# Finalize ignores etcd launchers of release 2

- **Found by:** an independent model tester.
- **Symptom:** Finalize succeeded beside them. After a loss of the quorum, two such members with every record did not resume,
  and `status` said falsely that a node had seen records that they lack.
- **Cause:** Launchers do not register, so finalize cannot check them. Why their proof fails was not traced.
- **Open:** No fix was tried, for lack of time.
- **Test:** `test_two_etcd_members_resume_after_a_finalize_beside_release_2_launchers`, expected to fail.
