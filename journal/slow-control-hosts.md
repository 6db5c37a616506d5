# Slow control hosts

Every commit waits for the appender and for etcd's leader. On 8 x 3 separate machines an append took
4.5 to 5.6 ms when the two shared a host, and 6.6 to 10.8 ms when they did not. And nothing moved
either role off a host that was slow but alive (T15: no one slow machine may slow the cluster).

Unless noted, the figures are from 2 shards on one shared machine (load average 70 to 170), with real
etcd, data in tmpfs, and 1 ms added to what each control host sends. The kernel lacks netem, so
`harness/packet_delay.py` delays packets through a TUN device. Most are single runs.

## Which role follows the other

| option | stall | side effects |
|---|---|---|
| The appender follows the leader | about 10 ms from the announcement to the first append, plus a drain | A new run: the node tracker and the operation driver start again, and the status is briefly unknown. It needs a new method on both sides. |
| **The leader follows the appender** | 10 to 11 ms on separate machines, 9 to 50 ms here, plus a drain | None in Waybill's state. An appender of release 1 simply does nothing, so no gate is needed. |

The first was built only as the handover below. During a transfer etcd refuses proposals at the leader,
and drops forwarded ones silently, which would cost a hedge delay of 50 ms. So the appender holds its
appends. `MoveLeader` polls every 10 ms and replies from the old host, so the appender polls the new
leader instead.

A leader must be 1.5 s old before it is moved. That keeps a second stall away from a failover, and lets
a stopping member or `coordinator replace` finish. The target must have caught up and be fast, because
a transfer is an election.

## Finding the slow host

Each coordinator calls the other two every 10 ms, and every etcd member every 100 ms. It reads its own
member's sync time from etcd's metrics, because a commit through any member waits for the leader's disk.
The replies carry these measurements. Each host then judges itself with `UpdateSlowness`, as a node
does. No probe waits for an append, so a busy appender looks slow only if its event loop is late.

| step | result |
|---|---|
| Weight a sample by the time that it covers | A seventh of a CPU shows as 80 ms, although most calls are fast. |
| Detect loss from the stalls alone | **A wrong guess.** I expected stalls of 200 ms. The RPC probe after 50 ms seems to trigger the retransmission, and 3% of loss showed as only 13 ms against 4. |
| Count TCP's retransmissions, and compare the sum of all stages | The noise of the sum (10 to 20 ms here) hid the loss: none of 3 runs found it within 5 s. |
| **Compare each stage, with 20 ms for each loss beyond two in 2.5 s** | 4 of 4 runs, after 1.1 to 3.7 s. |
| Start a call 10 ms after the previous start | **Failed:** a throttled host slept through its own stalls, and never found itself slow. A call now counts from when it was due. |
| The same loss estimate on both sides | **Failed:** with 3% of loss everywhere, all 5 simulated runs named a host, and 3 moved a role. Now 2 of 60 name one briefly, and none moves. |

A host that became fast by losing the roles reports its latency under load. So a slowness that follows
the appender visits each host once, and stops. No role returns by itself.

The probes cost CPU. Idle, the three coordinators and members use 0.41 to 0.49 cores here, against 0.28
in release 1, and 0.70 with a status poll every 50 ms.

## The handover

The slow appender stops appending and asks its own member to transfer the leadership. When its appends
have been answered, it announces the successor to both standbys, and refuses its waiting requests. A
refusal crosses the slow link once, and forwarding would cross it twice. The other standby forwards to
the successor at once, so it neither waits for the slow host nor takes over.

| fault on the host of both roles | release 1: ack p50, for good | roles moved after | ack p50 afterwards | longest ack |
|---|---|---|---|---|
| none | 20 ms | | 14 ms | |
| 100 ms of delay | 377 | 0.8 to 1.1 s | 14 | 335 to 450; 933 and 1,247 in 2 of 7 runs |
| 20 ms more for each sync | 119 | 1.7 s | 14 | 126 |
| a seventh of a CPU | 170 | 0.8 s | 13 | 224 |

A slow standby moved nothing, and was named. At 48 x 3 on separate machines, with 60 to 100 ms of delay,
the roles moved after 0.8 s, and the longest ack took **541 ms, above the bound of 500**.

- In that run the transfer began after the drain, and then waited 58 ms for another entry. It now starts
  with the drain. That was not measured again on separate machines.
- More appends in flight while they are slow gained little in the simulator (317 to 340 ms, against 311
  to 326), and was dropped.
- The check of the transfer's target first used the high estimate. Under noise, the appender then moved
  without the leader, which is worse than no move: acks took 726 to 881 ms.

**Still open.** A sudden delay of 100 ms equals etcd's election timeout. Sometimes it starts an election,
in which the slow member splits the votes; the log of the 933 ms run shows that. With a timeout of 120 ms,
none of 12 runs missed the bound for that reason. The timeout is unchanged, because every election after
the loss of a rack would take a fifth longer.

A limit of 20 Mbit/s is above this cluster's traffic. At 1.2 Mbit/s, with drops instead of a queue, the
appender failed its probes and was replaced; the longest ack took 882 ms.

## The loss of a rack

A follower that became the writer started to detect the dead appender only with its first commit, or
with its next heartbeat: up to twice 175 ms. Now an `RpcClient` probes the appender whenever it probes
any silent peer, which costs nothing while all peers answer. Hedged commits would have added load
whenever the appender is busy, and were not built.

| writers, appender and leader are paused, cut off or killed | longest ack |
|---|---|
| before, 11 runs (load average 75 to 140) | 181 to 429 ms |
| after, 5 runs (load average 80 to 100) | 210 to 229 ms |

## Timeouts

The etcd client and the appender each had a rule of their own. Both are now a bounded multiple of a
`LatencyEstimate`. This gained no speed. They grow as fast as before, and return within 30 to 50 answers
instead of 3 and 12.
