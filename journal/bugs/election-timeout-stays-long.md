# etcd kept its long election timeout on half of the CPU time

- **Found:** By an independent model tester.
- **Symptom:** After slow syncs, hosts that were paused for 60 ms of every 120 never returned to 100 ms, so each failover took up to 2 s.
- **Cause:** The reset needs commits within 50 ms through every member, and one slower commit outweighed four faster ones.
- **Fix:** A commit of 50 to 100 ms is repeated once. A slow disk delays the repeat too, and a pause does not.
- **Test:** `test_election_timeout_returns_to_normal_on_half_of_the_cpu_time`. Its CPU limit now follows the restarted members; before, the
  first restart ended the limiter, and left the others stopped.
