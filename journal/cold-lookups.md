# Lookups on a busy disk

## Problem

With 37 days of uncached data and 1,000 read IOPS, 625 lookups a second stalled writes for over 20 s,
and hardly any lookup was answered. With one follower at 10 IOPS, a quarter of the lookups
failed although two replicas were idle.

`benchmarks/cluster/cold_lookups.py` reproduces both. It is harsher than the report: it evicts every
page ten times a second, so the duplicate checks of the live writes need the disk too. A lookup takes
37 reads, so three disks can answer 81 a second if they do nothing else.

## Steps

Single runs of 20 s, on a machine that was also compiling.

| | answered a second | ack p99, ms | longest wait | one slow follower: failed a second, of 40 |
|---|---|---|---|---|
| release 1 | 11 | 24,379 | 25,659 | 8.9 |
| admission before I/O, deadlines, replicas ordered by latency | 79 | 19,137 | 21,098 | 0 |
| and priority for duplicate checks | 69 | 201 | 217 | 0.2 |

Forty lookups a second and the checks are all that two disks can do, which explains the last cell; the
script now offers 25. The ack p99 is about 100 ms with the limit alone, because the cgroup releases
its budget every 100 ms. A run of 30 s with the later slow-machine handling answered 99 a second, with an
ack p99 of 211 and a longest wait of 310. With the slow follower, none of 25 a second failed.

**Admission.** A lookup waits for one of eight slots on the event loop, and is refused at once if the
queue's length times the measured job duration exceeds 200 ms. The test precedes the first
`RWF_NOWAIT` read, which starts I/O even when it fails. CoDel's timeouts were considered and not built:
a refusal then takes the timeout at each of three replicas.

**A wrong guess** was that threads of their own would suffice for the duplicate checks. They got
threads, but a fifth of the disk: two readers against eight. I/O priorities do not pass a request
limit, so the other lanes' reads now wait in the process while a check runs, for 100 ms at most.

**Declined lookups are gone.** A replica with cold caches declined a lookup so that a warm one would
answer, and the last replica had to accept it, however slow it was. A latency estimate at the gateway
covers the cold replica and the slow one with one rule. The hedge delay follows the next replica's
estimate, because at a fixed 15 ms every cold lookup asked for a hedge.

## Shards that share a request

One request brought all of a node's shards up to date, so one refused snapshot failed them all, and
was recorded as an outage of the coordinators. The shared request now omits large updates, and such a
shard asks by itself. A refusal no longer counts as an outage.
