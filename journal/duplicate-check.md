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
