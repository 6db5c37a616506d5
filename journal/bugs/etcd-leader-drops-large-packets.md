# Writes stop if the host of etcd's leader drops large packets (open)

- **Found:** By an independent model tester, also in release 2.
- **Symptom:** While that host's outgoing packets of over 1,400 bytes were dropped, no shard acknowledged a write, and
  `status` reported `no_coordinator`. Nothing was lost. Stopping that member ends the outage. The same fault on a
  follower's host is harmless.
- **Cause:** Inferred: the leader's small heartbeats arrive, so no election starts, while its appends do not.
- **Tried:** Nothing, for lack of time. The launcher could restart a member that has led for seconds without a commit.
- **Test:** `test_writes_continue_if_the_etcd_leader_drops_large_packets` is expected to fail.
