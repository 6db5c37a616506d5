# A test of a cut etcd link waited for the member that was down

- **Found:** By a developer; 2 of 16 runs timed out.
- **Cause:** If the leadership moves to one end of the link, the other end may answer no request. The test expected
  that case, but searched for the leader by waiting for each member in turn.
- **Fix:** It asks the third member, which reaches both, for the leader. Its assertions are unchanged.
- **Test:** `test_remaining_etcd_members_must_reach_each_other` then passed 36 of 36 runs.
