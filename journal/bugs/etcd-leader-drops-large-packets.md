# Writes stopped if the host of etcd's leader dropped large packets

- **Found:** By an independent model tester, also in release 2.
- **Symptom:** While that host's outgoing packets of over 1,400 bytes were dropped, no shard acknowledged a write, and
  `status` reported `no_coordinator`, until an operator stopped that member. Nothing was lost.
- **Cause:** etcd sends entries on one connection and heartbeats on another (`rafthttp/peer.go`). The heartbeats arrive, so no
  election starts.
- **Fix:** The supervisor of a leader whose commit index has stood for 1 s proposes an entry. If that stays uncommitted for 1.5 s, it
  pauses etcd until another member reports a later term. Raft tolerates a pause, so a false alarm costs only an election. The wait
  doubles with each pause, so that merely slow entries still commit. Coordinators do not move the leadership to a member that has led
  for 1.5 s without a commit: not for a minute, doubling to an hour.
- **A wrong first version** also paused a leader whose followers were no quorum. An independent model tester killed one while the other
  received a snapshot: each pause of over 5 s aborted the transfer, and writes never resumed. The leader's own counters must now show
  heartbeat replies from a quorum of the others. Asking them instead could need a TLS handshake, which has large packets.
- **Cost:** In runs of 80 s, the fault stalled writes once, for 3.5 s (to the followers) and 3.6 s (from the whole host), before the check of the replies added 0.2 s. The stall can
  recur after each backoff, and at once beside a coordinator of an earlier release. Each supervisor makes four more status calls a second.
- **Test:** `test_etcd_stalled_leader.py`, which also drops the packets towards that host.

| option | why not |
|---|---|
| Transfer the leadership | The transferee must first receive the stalled entries. |
| Restart the member | It has the longest log, so it can win again, and it needs a launch plan, which needs a commit. |
| Keep it stopped | A false alarm would cost a voter. |
| Detect the stall with a linearizable read | That uses heartbeats, but fails for a new leader whose first entry is stalled. |
