# Idle work and probes

All figures are from one 32-vCPU virtual machine that also ran compilers, at a load average of 35 to 60. Counts are
dependable. CPU times are from `/proc/PID/task/*/schedstat`, and vary by about a tenth.

## Problem

An idle 48 x 3 took 1.5 to 1.6 cores here. Almost all of it was wake-ups: a node had 103 a second, at 55 us each, and no
function of Waybill had 1% of the profile. The floor for a node is one timer and one reply for each heartbeat that a
promise needs: 5 syncs a second for `bounded` reads, and 10 heartbeats on each link for a takeover.

| a node's wake-ups a second | before | change |
|---|---|---|
| Periodic loops, each with its own phase | about 45 | They share ticks of 100 ms. Each process has a random phase. |
| The RPC timer, 50 ms after each call that had long ended | about 20 | The last reply cancels it, and an idle loop re-arms its timerfd. |
| Heartbeats | 20 messages, and 10 timers that found a recent one | Only the end that would take over sends them, on its tick. |
| all, measured | 103 | 50 |
| The same with a heartbeat a second on an idle shard, and ticks of 200 ms there | | 29 |

etcd took 0.38 to 0.40 cores, of which 0.12 remained with the coordinators stopped: its 10 ms heartbeats. One request for
its metrics costs 6 ms, and there were 15 a second.

| requests to etcd a second | before | after | change |
|---|---|---|---|
| Log reads of the standbys | 80 | 20 | Every 100 ms. A takeover reads the rest first anyway. |
| Status | 100 | 20 to 45 | `ProbePacer` |
| Metrics | 15 | about 4 | `ProbePacer`, and a standby samples the links every 10 s. |

`ProbePacer` measures the control hosts at a fifth of the rate until the appends become slower or a packet is lost. The
standbys still call the appender every 10 ms, because that is how they detect its failure.

| idle 48 x 3, cores, one run each | nodes | coordinators | etcd and launchers | all |
|---|---|---|---|---|
| before (three runs) | 0.85 to 0.90 | 0.27 to 0.28 | 0.39 to 0.40 | 1.53 to 1.57 |
| shared ticks, `ProbePacer` | 0.66 | 0.19 | 0.33 | 1.18 |
| and rare heartbeats on idle shards | 0.42 | 0.20 | 0.33 | 0.96 |

## Probes

- A peer whose replies take longer than the probe delay is probed after twice their mean, up to 400 ms. Before, each slow
  call cost a probe for every 50 ms. A peer with a mean below 50 ms is detected as before.
- Each probe of any peer also probed the appender. Now only 50 ms of its own silence do.
- Unreachable peers share 30 probes a second, unless they are called. With a rack of 48 down, a gateway made 270 connection
  attempts a second, by calculation.
- The check for isolation calls at most twelve shards, and a connection without TLS is closed after a minute without a call.

The first rule made a slow peer's failure take up to 800 ms to detect, and was replaced. Each call is again probed after 50 ms,
and the timeout is again 125 ms. Only while over six peers owe a reply does the interval double, until the next call to that peer.
So a call that starts after a failure always finds it in 175 ms, and a call of 1.5 s costs five probes instead of 30. What is still slower than in release 3: with that
many slow peers, a call that is already A ms old when its peer fails, and has no successor, waits up to A + 125 ms more.
A later first probe with a shorter timeout was rejected on paper, since a starved peer would be given up sooner.

## Sockets

An idle node has eleven sockets, but for a minute after the start of a cluster it had 81 at 32 x 3 and all 389 at 64 x 3. A sync that was
400 ms late made it check up to twelve shards for isolation, and one more shard's topology at each tick. Before its first sync it
also polled all nodes for revoked keys. The same calls added to every overload of the coordinators. Now the checks wait until a coordinator has
failed or is unreachable, and a starting node polls only after a failure. In the simulator, with a log that answers in 240 ms, 21 nodes made 2,193
and 48 such calls in seven seconds, and now make none. Five seconds after a start, one run each on a busy machine, a node now had 11 sockets at 12 and 32
shards, and 54 on average (at most 112) at 64; it sent 15 messages a second at all three sizes. I did not trace the 54, and 96 shards did not finish there. With TLS a node still connects to all others, because the first lookups would
otherwise wait for the handshakes (`tls.md`).

## Failures and options

| option | result |
|---|---|
| Dense probes above a fixed latency of 15 ms | **Failed:** on this machine they were dense all the time, and etcd took 0.42 cores. The trigger is now relative, and only the appends count. |
| The probe delay follows every reply | **Failed:** a starved peer got too few probes to extend the probe timeout, and `StarvationTest` failed in 3 of 20 seeds, against none. After a late probe reply the delay now stays short: none of 20. |
| A timeout on each `epoll_pwait2` | Not kept: `transport.md` measured 1.5% more CPU time under load. |
| Rare heartbeats on an idle shard, and nothing else | Rejected on paper: the first write after a writer's pause would wait for two detections, 350 ms. A follower now adopts the suspicion of the gateway that turns to it, and waits 25 ms for a probe. So that write waits 200 ms, against 175 to 275 before (by calculation). |
| etcd's heartbeat at 20 ms | Rejected on paper: it saves 0.05 cores, but a follower would tolerate a 60 ms stall of the leader instead of 80. |
| Heartbeats of all nodes on one wall-clock tick | Rejected on paper: 5 idle appends a second instead of 20, but the appender would stall for milliseconds under load. |

## A slowdown that all nodes share

A node compared its low estimate with its peers' median. When each process stalls at other times, three bad intervals in a
row are common, while the peers' medians stay low. Peers now report their upper quartile, and a loss rate needs twice the
messages. Simulated, in twelve seeds:

| all three replicas have | seeds with a false verdict: before | after |
|---|---|---|
| Independent stalls, for half of the time | 9 | 0 |
| The same delay, loss, bandwidth, disk or CPU quota | 3 | 0 |

With real processes that all ran a quarter of the time, writers still gave up their roles: their own load made them much
slower than their starved followers, which then became as slow. And late merges made followers degraded. Now a peer whose
event loop keeps being over 12 ms late is no alternative, and lateness degrades nobody while all peers are. In 12 s of
starvation at 4 x 3, one run had 5 verdicts, 5 takeovers and 13 degraded replicas before, and one had none afterwards; the
machine was much busier in the second. Both runs had three or four verdicts just after the starvation, while the writers
worked off their backlog. Telling a busy writer from a slow one would need its thread's CPU time.

## Constants

The files for probes, heartbeats, health checks, role moves and catch-up had 99 duration constants in release 3, and have
84. `rpc/liveness.h` holds the shared ones. `ProbeTimeoutBackoff` stays beside the latency estimate: a slow reply says that
a handler is slow, and only a late probe says that the process stalls.

## On a quiet machine

Three alternating runs of 9b3dce0 and 3755a782 on 32 cores of their own: an idle 48 x 3 took 1.28 to 1.53 cores, and 0.66 to
0.76 with these changes and the others in between.
