# The standard load on one machine

## Problem

Part format 2, the commit pipeline and the health probes had not run at 48 x 3 on one machine (T1),
where neither p99 may be worse than release 1's. Each run below is a new cluster under an independent
driver. The first second opens the lookups' connections and decides a short run's p99, so series 2
gives the median of the one-second lookup p99 values.

## Options

| series | variant | ack p50, p99, ms | lookup p99, ms | cores | of which coordinators |
|---|---|---|---|---|---|
| 1, 20 to 25 s | release 1 | 31, 48 | 3.7 | 15.4 | 0.37 |
| | 8 parts and 4 appends in flight, appends 2 ms apart | 29, 43 | 4.1 | 17.4 | 0.49 |
| | one append | 30, 43 | 3.9 | 17.4 | 0.47 |
| | one append and one part | 29, 42 | 3.5 | 17.0 | 0.47 |
| | one append, two parts, a tick of 10 instead of 20 ms | 28, 60 | 10.0 | 19.1 | 0.57 |
| 2, 15 s | release 1 | 32, 53 | 3.3 | 15.0 | 0.37 |
| | 8 parts, 4 appends, 2 ms | 32, 83 | 4.5 | 17.6 | 0.62 |
| | and decoded insert parts | 32, 103 | 5.3 | 17.7 | 0.62 |
| | those, with appends 5 ms apart | 33, 53 | 3.5 | 17.0 | 0.53 |
| | those, with 5 ms, one append and one part | 33, 121 | 3.6 | 16.8 | 0.52 |

**Chosen:** a large local cluster gets release 1's values: one part, one append, 5 ms. My explanation,
not verified, is that each append makes a newer token, for which replicas ask the coordinator again.

**Decoded insert parts failed.** The profile showed about one core in format 2's decoder, because a new
shipment has one row in each of many insert parts. The prototype decoded a part once, at its first
lookup. It saved no measurable CPU time and took 12 MiB more in each node, so I dropped it.

## Result

[Performance](../docs/performance.md) has the runs of 120 s. The ack p99 is lower than release 1's.
**The lookup p99 is still higher**, 3.6 to 4.5 against 2.9 to 3.4 ms on a quiet host, and so is the CPU
time, by 2.3 cores. Format 2's decoder and encoder are most of the difference between the profiles.
T21 (450 disk bytes for an event) is met in runs of 20 s only; later merge tiers raise it to 530.

Those cores matter when the host takes some. In runs of 15 to 25 s:

| variant | stolen cores | ack p50, p99, ms |
|---|---|---|
| release 1 | 3.8; 4.6 | 49, 160; 44, 208 |
| pipelined, with and without decoded parts | 3.7; 4.8 | 365, 963; 545, 1,409 |
| the chosen values, with and without decoded parts | 3.8; 6.3 | 188, 746; 573, 1,778 |

In the last run, nodes reported a slow CPU 104 times. The margin for that was raised afterwards, and
the three long runs logged no warning, but none of them met a busy host.

## Earlier runs of release 3

`steady_load.py --duration 120` ran 48 x 3 alternately with release 2 and with commit 47fe0ea of release 3,
and checked every answer and a final export. The machine had 32 AMD EPYC vCPUs and 128 GiB, and release 2 is
commit f1f50db. Times are in milliseconds, and each value in a cell is one run. A dagger marks a run in which
the host took 40 core-seconds or more. [Performance](../docs/performance.md#steady-load) has the later runs of
commit f5427cc.

| release | ack p99 | longest wait | lookup p99 | cores | node MiB |
|---|---|---|---|---|---|
| 3 | 48, **60,817**†, 46 | 81, **63,803**†, 102 | 4.0, **30,671**†, 3.7 | 17.5, 14.2†, 17.1 | 65, 65†, 65 |
| 2 | 48, 52, **24,642**† | 124, 148, **25,297**† | 4.1, 6.2, **18,612**† | 17.4, 16.9, 15.0† | 60, 60, 77† |

**In the bold runs the cluster was overloaded**, because the host took 4,647 and 1,779 core-seconds. Release 3
then acknowledged 96,000 events/s, and 45,277 of its 60,000 batches failed for good; release 2 acknowledged
430,000. This is the [known issue](../README.md#known-issues) of a starved cluster.

## Rolling upgrade

T7 allows a longest wait of 250 ms, and twice the steady worst 10 s p99. The last run has the final code.

| nodes in a batch | stolen core-seconds | worst 10 s ack p99: steady, upgrade, ms | longest wait, ms |
|---|---|---|---|
| 9 | 34 | 70, 209 | 269 |
| 1, then 3 | 239 | not reported by that driver | 6,030 |
| 3 | 166 | 48, 877 | 1,308 |
| 9 | 129 | 199, 508 | 693 |
| 9 | 0 | 46, 113 | 196 |

So the p99 bound is missed even on a quiet host, with a factor of 2.4. In the first run, six of the eight
slowest commits ended 170 to 260 ms after a batch had started, mostly in all 48 shards at once, and spent
their time in the queue, the sync and the coordinator. One followed a stop, and one the restart of an etcd
member. So the main cause is the starts and not release 1's stop. I did not separate their use of the shared
CPUs and disk from their requests to the coordinator. The stolen time makes the runs with smaller batches
inconclusive, so the default is unchanged.

I guessed that the stolen time came from the host's page faults on new guest memory. Writing to the
memory before a run did not remove it.
