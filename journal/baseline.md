# The baseline

The tag `baseline` is commit `a9ff58ab516c`, the first that ingests durably and answers lookups while
a node dies. Later versions are measured against it.

All runs used a 32-vCPU AMD EPYC virtual machine with one ext4 disk, loopback, and the standard load:
10,417 events/s and 625 lookups/s for each shard. None had a wrong answer or a failed request.

## Against `258798a460d1`

`waybill bench` on a new cluster, after 5 s of warm-up; the two commits ran alternately. The runs were
short: 15 s at 4 x 3, and 35 s at 48 x 3. Times are in milliseconds.

| | ack p50 | ack p99 | longest wait | lookup p99 | cores |
|---|---|---|---|---|---|
| 4 x 3, baseline | 7.8, 7.4, 8.3 | 12.2, 11.6, 14.0 | 16, 18, 24 | 2.3, 2.1, 2.4 | 1.7, 1.7, 1.9 |
| 4 x 3, `258798a` | 7.9, 7.1, 7.6 | 12.0, 11.0, 11.8 | 13, 17, 14 | 2.1, 2.0, 2.3 | 1.8, 1.7, 1.7 |
| 48 x 3, baseline | 109, 94, 131 | 1,327, 893, 1,180 | 1,584, 1,120, 1,512 | 221, 188, 203 | 19.4, 18.6, 18.8 |
| 48 x 3, `258798a` | 78, 260, 122 | 150, 1,180, 287 | 205, 1,445, 420 | 105, 8,258, 446 | 18.5, 21.0, 19.0 |

The host was oversubscribed, and the 48 x 3 figures follow it. The virtual CPUs waited 61, 46 and
101 s in all during the baseline's runs, and 17, 283 and 86 s during the others. The run with 283 s
fell behind, at 413,000 events/s; the others carried 493,000 to 499,000.

## The baseline on a quieter host

48 x 3 with an independent driver, 35 s with no warm-up, and 1 to 8 s of virtual CPU wait. `local up`
took 0.9 to 3.0 s.

| events/s | ack p50 | ack p99 | longest wait | lookup p99 |
|---|---|---|---|---|
| 499,667 to 499,750 | 51, 42, 40 | 442, 379, 395 | 575, 549, 579 | 86, 61, 67 |

Where the time went, as shares of the whole machine:

| | share |
|---|---|
| event loops of nodes and coordinators | 49 to 52% |
| merges and transfers | 5 to 8% |
| segment sync threads | 3% |
| etcd | 1.5 to 1.8% |
| the driver | 6.5% |
| idle | 30 to 32% |

The two largest symbols were the kernel's `_raw_spin_unlock_irqrestore` (8%) and `finish_task_switch`
(4 to 5%), which suggests wake-ups; no function of Waybill was above 1.2%. The disk took 21,000 to
28,000 writes and about 570 MB a second. So the message count comes first: each batch makes 48 calls,
and each lookup is forwarded once. The p99 was set by merges that ran in step
(`merge-scheduling.md`).

## Failover

4 x 3 for 120 s with the independent driver. The current writer of one shard was killed or paused
nine times, for 7 s each. Paused nodes were not among the driver's endpoints.

| longest wait, ms | kill | pause |
|---|---|---|
| baseline, beside compilers (load average 55) | 110 | 258 |
| `258798a`, beside two other such clusters | 56 | 268 |

## Ten minutes

`258798a` at 4 x 3 with the independent driver, after a preload of 3 million events that ran at 1.23
million a second: ack p50 7.9 ms, p99 13.0 ms, longest wait 46 ms, lookup p99 1.8 ms, 2.1 cores, no
retry. Sampled each minute, the largest shard had 48 to 98 parts, the largest Waybill process grew
from 63 to 69 MiB, and etcd's database stayed at 5.1 to 5.2 MiB from the second minute.

An earlier ten-minute run shared its machine and disk with compilers and other clusters, at a load
average of 80 to 255. Its answers were right too, but its p99 was 537 ms and its longest wait 1.5 s.
