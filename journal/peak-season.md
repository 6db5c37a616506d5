# Peak season through a rack's failure

Twice the standard load, beside a backlog of the same size, while the appender's rack is killed and returns. At 24 x 3 on one
machine the return had stalled writes for 0.7 to 5.9 s, against 0.4 to 0.7 s in release 3.

## The cause

A build logged every batch that waited 30 ms for admission or 120 ms for its shards, and a script sampled the CPU time and the
disk. Each row is one run of 3a610706 on a quiet 32-core machine, with the rack down for 11 s. Times are the longest in the
four seconds after the return, in ms.

| variant | at the client | for admission | for the shards | refusals |
|---|---|---|---|---|
| release 3 | 569 | | | |
| unchanged, three runs | 1,663; 618; 522 | 933; 671; not logged | 499; 267 | 2,042; 114 |
| the rack down for 30 s | 1,917 | 912 | 356 | 3,614 |
| **the write limit fixed at 16 MiB, two runs** | **340; 268** | 0 | 337; 247 | 0 |
| no relays | 700 | 549 | 269 | 64 |
| no verdicts on slow machines | 705 | 645 | 302 | 91 |
| those three together | 354 | 0 | 328 | 0 |
| data in tmpfs | 465 | 383 | 375 | 17 |
| only the nodes return | 446 | 351 | 226 | 3 |
| the other processes at a higher CPU priority | 557 | 513 | 269 | 27 |

No batch spent 500 ms in the cluster. For about a second the starting processes raise a commit from 25 ms to 150 to 250. That
is above the gateways' target of 100 ms, so each limit fell to one batch. 48 batches in flight at 120 ms are 400 a second, of
1,000 that arrive, and the rest waited unread for up to a second and then got a 429. Smaller groups also commit less
efficiently, and refused bodies cost CPU time, so after the long outage the latency stayed above the target until the load ended.

**Wrong guesses:** a returning node as relay or writer, a move of the appender, and the catch-up's disk traffic. None of the
variants above that remove them helps by itself. The launcher's transfer of etcd's leadership falls into the same second; the
run without the control hosts suggests that they add 50 to 100 ms.

## The change

For the first 2 s of a congestion, a latency below 375 ms does not lower the limit. The congestion ends with a batch that
meets the target while none waits, so a real overload gets those 2 s only once. In the model of `RequestAdmissionTest`, with
1.5 s at 200 ms, the longest wait fell from 1,103 ms with 3,405 refusals and timeouts to under 300 ms with none. A higher target and a minimum over
one second had both failed a light producer before (`admission.md`).

## What remains of the return

A trace of the event loops at 48 x 3, on a busy machine, showed no iteration with over 15 ms of CPU time. The long ones had
waited up to 200 ms for a CPU, and a batch waits for the slowest of 48 writers. A starting node uses 170 ms of CPU time, of which 27% zeroes
the huge pages of its heap and 5% loads libraries; nothing else stands out. So the rest is the shared machine.

Three ways to make the catch-up yield were built and not kept (the commit "Try three ways to slow a returning replica's catch-up", which the next one reverts). One shard in the simulator, with a machine for
each process; the cells are the worst half-second p99 after the return, and the time until the replica was ready.

| catch-up | 1 Gbit/s, 42,000 events/s, down for 20 s | 200 Mbit/s, 10,400 events/s, down for 30 s |
|---|---|---|
| **unchanged: up to 64 MiB without pacing** | 49 ms; 1.5 s | 157 ms; 2.5 s |
| all older parts as paced bulk transfers | 53 ms; 1.5 s | 166 ms; 1.5 s |
| two transfers in flight instead of 18 | 164 ms; 3 s | 135 ms; 2.5 s |
| older insert parts are left to the next merge | 159 ms; 2.5 s | 130 ms; 2 s |

The p99 during the outage was 143 and 115 ms, so no variant has a gain that one seed resolves. Two of them keep the shard
at two replicas for longer.

A returned node is now asked last by lookups for 2 s. It answers probes before it can serve, so a third of the lookups had
visited it only to be refused. Its gain in latency was not measured by itself. The same delay for relays was built and removed:
a relay that has failed a call already yields for a minute, and a simulated one that resumed on a tenth of a CPU gave a p99 of 69 ms either way.

Rejected on paper: resuming an etcd member without the transfer, and repeating the start with one after a panic. An old copy with an uncommitted
tail could then commit that tail, if it reaches the index that the leader remembers.

## Result

Release 3 and commit 3c8403a5 ran alternately on a quiet machine, so these figures are of all changes together. No request failed, and no answer was wrong. Times are in ms.

| 24 x 3 at the peak, 21 s (rack down for 7 s) | release 3 | 3c8403a5 |
|---|---|---|
| longest wait of the run | 819, 606, 432 | 358, 248, 276 |
| at the return | 819, 606, 406 | 256, 248, 276 |
| backlog's share of its rate | 0.97, 1.0, 1.0 | 1.0, 1.0, 1.0 |
| live ack p99 | 479, 379, 342 | 195, 176, 207 |
| the standard load's p99 (20 s) | 27, 25, 24 | 40, 27, 48 |
| lookup p99 | 647, 158, 116 | 106, 48, 55 |
| retries | 0, 0, 0 | 108, 26, 184 |

| 48 x 3, standard load: at the fault / at the return | release 3 | 3c8403a5 |
|---|---|---|
| rack paused (4 s) | 319/668, 328/375, 373/418 | 305/220, 301/185, 311/217 |
| rack killed (4 s) | 627/471, 553/367, 578/461 | 264/223, 239/153, 198/162 |
| node, coordinator or etcd member, paused or killed (2 s), worst | not run | 250/44, 227/58, 242/54 |

Maintenance at 48 x 3, one run, longest wait: roll from release 3 with a replica move at 1 MiB/s 330 (10 s p99 252; steady on release 3: 50), finalize 182, replace 155,
drain 98, split 113, merge 97, heal and verify 230, backup 81, **index add 958** (10 s p99 758, lookups 1,024). The short phases' 10 s p99 (139-145) overlap.
The roll's worst second follows the start of a batch of nine nodes. The index stall is untraced: 177 slow commits, all stages slow; my guess is 144 builds starting at once. The roll back was not timed.
The standard load's p99 at 24 x 3 is above release 3's in all three runs, which is untraced. At the peak the machine is close to saturation, so a p99 within
twice the standard load's needs fewer cores for the same load.

## On cold data

One run at each size, with an independent driver. Each shard had 100 days of old events, 66 MB at 24 x 3 and 130 MB at 12 x 3. Their files and the directories were evicted twice a
second, and each node had 3,000 read IOPS. Beside the peak and the rack's failure there were 625 lookups a second of old shipments, a feed consumer, a
seeding replica, and a retention of 100 days that was cut to 90. **Other work held the load average near 100, so the times are upper bounds.**

| | 12 x 3, 45 s | 24 x 3, 30 s |
|---|---|---|
| wrong answers; failed requests of the driver | 0; 0 | 0; 0 |
| events in the feed, all distinct and as many as were acknowledged | 18,721,000 | 25,021,000 |
| the final count, as expected; expired events found | 54,557,000; 0 | 63,632,000; 0 |
| old lookups answered; refused or late, without a retry | 27,998; 123 | 18,530; 44 |
| the seed | done before the return | ran through the outage, then done |
| backlog's share of its rate | 1.0 | 0.98 |
| ack p99 at the standard load and at the peak; longest wait, ms | 38; 483; 737 | 130; 680; 1,063 |
| lookup p99 at the peak, ms | 647 | 7,242 |

So the answers hold, and the latency targets were missed. At both sizes the longest wait came before the rack's failure. The runs cannot tell the cold
disk from the other work, and were not repeated on a quiet machine.

## Before the change

At 48 x 3 under the standard load, one quiet run each, the longest waits in ms were:

| the appender's rack | at the fault | at the return |
|---|---|---|
| killed, 3a610706 (the host took three cores) | 319 | 498 |
| paused, 3a610706 | 328 | 434 |
| paused, release 3 | 328 | 537 |

At the peak, a kill took 221 to 303 ms in eleven runs of all variants, against 272 in release 3's one. etcd's election, at 100 to 200 ms, explains that spread, so the
268 against 217 ms of `rack-restart.md` is no established regression. In the simulator, with relays, a
rolling restart and a split stay within 250 ms (`RelayTest`, `DisruptionTest`).

## Index builds and the rolling upgrade

The 2 s above are replaced by a rule without a timer ([admission](admission.md#third-design)).

**`index add`.** A profile at 48 x 3, in tmpfs on a busy machine and with the builds already paced, had no idle CPU for 2 s after the command. The builds took 39% of the samples, and half of that was the zeroing of
new huge pages, as 144 heaps grew at once. The slowest commit spent 146 ms in its syncs and 72 at the coordinator, although neither waited for a disk. The longest wait was 348 ms, in the second with the most system time.
So a node now starts a new index 59 ms after the previous one. **That is not enough.** Three runs on quiet machines indexed `event_id`, whose values are all distinct:

| run | longest wait, ms | slowest commit in the three worst seconds, ms | CPU time there |
|---|---|---|---|
| 52 s of data | 67 | | |
| 87 s of data; the host took a core | 4,325 | 493 | 6 to 12% idle, 22 to 25% at a low priority, 24 to 35% system |
| 52 s of data, in tmpfs | 3,441 | 377 | 1% idle, 13% at a low priority, 36% system |

In the last two the waits grew for about ten seconds, as more nodes started: the builds outlast the spacing, and together saturate the machine. The pacer's floor of 16 MiB/s for each node does not yield.
Most of each wait was outside the commits, at the gateways or in the driver, and was not traced. A lower `min_transfer_rate` is untested.

**The roll from release 3**, with nine nodes in a batch, waited up to 438 ms on that machine (one run). The four worst seconds are the first ones with full batches. In the three traced ones, 29 to 69 commits
were slow, far more than a batch has shards. The slowest took one attempt and about 200 ms, mostly in the syncs or behind the previous commit, while a fifth of the CPU time was idle.
At a light load a starting node uses at most 90 ms of CPU time, so my guess of a CPU burst was wrong. Release 3's segments lack the mark of the last write, so the first start after it rewrites them all, up to 12 MiB for each node
and on the disk that all nodes share.

| attempt, one run each | longest wait, ms |
|---|---|
| unchanged | 438; 435 with another driver |
| in tmpfs | 383 |
| three nodes in a batch; the host took a core | 979, in a roll twice as long |

So the rewrite is not the main cause either, and **the cause is not established**. The waits were lower in the second half of each roll, when fewer nodes ran release 3.
