# The duplicate check behind a lagging producer

## Problem

Time ranges exclude most parts from a duplicate check only while all producers are equally current. Once one lags,
every insert part mixes its rows with current ones, so every part's range contains every late row. A profile showed the
filter probes, rows times overlapping parts, as the largest cost. The producer then wrote more slowly than its feed,
and never caught up.

## Options

| option | outcome |
|---|---|
| One table of the digests of recent inserts | Rejected by reasoning. It leaves the merged parts, and all three replicas would maintain it ([measured before](lookup-index.md)). |
| A digest filter for each interval of event time | Rejected by reasoning. A new writer would first scan the whole day, at 900 million events. |
| Row filters in large parts | Rejected by reasoning. They add bytes to every event, and still cost a probe for each part. |
| **The 65 ms time buckets in which a part has rows** | Chosen. A part is a few ranges instead of one, and a request intersects them with its own buckets once, not for each row. |

The writer reads a part's buckets in the background, and only after a check has paid for their absence, so a feed
without a lagging producer pays nothing. They are a superset, and a part without them is probed as before.

CPU time of the three nodes of a shard, in microseconds for each event. Each figure is one run on a busy machine.

| load | before | with buckets |
|---|---|---|
| peak of current events | 4.4, 4.7, 5.1 | 4.3, 6.0 |
| an hour-old backlog beside the live load | 14.4, 15.4, 7.7 | 6.2, 6.9 |
| the same, half stored already | 21.5, 27.7, 15.8 | 12.6, 11.9 |
| two lagging producers | 8.4, 11.3, 9.2 | 7.4, 6.8 |

Confirming a stored row takes about 4 us. For old days, the [shipment directory](shipment-directory.md) names the
blocks, and up to eight workers read them.

A backlog whose events are not roughly ordered by time fills every bucket, and still costs rows times parts.

## A backlog of stored events

A half stored backlog ran at 0.36 of the peak, and a stored one raised the live ack p50 to 48 ms. The profile showed two causes.

- **Each stored row opened a block of its own.** A batch's 1,000 rows are scattered over a part's 2,400 blocks, and the next batch read the
  same blocks again: 7.4 us for each stored row. Each batch then had its own commit.
- **Costly checks passed for cheap ones.** The estimate was the largest unprobed span of keys, which time buckets keep small. So a fully stored batch could be decoded
  on the event loop, or by eight workers at the normal priority. It now counts all distinct keys.

The costly checks that arrive during a job now form the next one, whose four workers divide the merged rows by hash. So a check gets
cheaper as the load rises, and a job's batches share a commit. A batch gets matches and errors only from its own parts.

A fixed group of 32 was rejected on paper: with a cold read for each row it takes 10 s at 3,000 IOPS, and every client times out. So a check's cost in the
queue follows the last job's time, and from 4 to 32 are admitted. That case was not measured.

By itself, one run each on a busy machine, one shard on two CPUs:

| backlog | thousand events/s | nodes' CPU time, us for each event | live ack p50, ms |
|---|---|---|---|
| new | 272 to 269 | 4.8 to 4.7 | 80 to 77 |
| half stored | 166 to 238 | 8.0 to 6.0 | 34 to 22 |
| stored | 167 to 237 | 8.8 to 6.1 | 43 to 22 |

With all changes, three runs beside other pinned clusters on a machine of their own. The peak is a run of 4 to 6 s, and is noisy.

| | release 3 | 795adac3 | now |
|---|---|---|---|
| peak, thousand events/s | 331, 389, 372 | 386, 421, 409 | 352, 401, 537 |
| new: share of the peak | 0.49, 0.48, 0.61 | 0.74, 0.74, 0.85 | 1.04, 0.75, 0.80 |
| half stored | 0.21, 0.22, 0.09 | 0.36, 0.28, 0.37 | 0.74, 0.67, 0.62 |
| stored: thousand events/s | 102, 86, 118 | 152, 185, 188 | 280, 337, 364 |
| live ack p50 beside the half stored one, ms | 25, 64, 13 | 24, 90, 93 | 21, 20, 21 |
| beside the stored one | 12, 15, 12 | 39, 34, 43 | **17, 28, 15** |

The live p50 beside a stored backlog stays above release 3's, at three times its rate. Beside a new one it is 52 to 63 ms, against 45 to 64.
