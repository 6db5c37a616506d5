# `status` reported `shard_unconfirmed` for replicas that were only late

- **Found:** By an independent model tester, on a healthy shard with a busy writer. Its script was not kept.
- **Symptom:** From 0.75 s after a restart of the coordinators, two replicas without a heartbeat gave the problem,
  whose remedies include an empty data directory. One paused writer alone did not give it, in nine restarts and nine
  takeovers over cluster versions 1 to 3: the rule needs two silent replicas.
- **Cause:** A new appender counts a node as down before the heartbeat timeout of 2 s has passed.
- **Fix:** It reports no unconfirmed shard until then. Meanwhile the shard is `shard_unwritable`.
- **Test:** `test_shard_is_not_unconfirmed_before_the_heartbeat_timeout`.
- **Review:** An independent model reviewer found a race by reading: the clock was read for the down durations before
  it was read for the timeout, so the problem could name a node that was down for 1.999 s. The order is now reversed.
