# The commit pipeline

On 144 separate machines, release 1 acknowledges a batch in about 60 ms. A commit was stop-and-wait
twice: one part in flight for each shard, and one append for the cluster. A batch touches all 48 shards,
so it nearly always paid the longest wait at both.

Both stages are now pipelined. The aim was half of release 1's median and 0.4 of its p99. **The
simulator nearly halves the median; 48 x 3 real machines gain about a fifth.** Times are in ms.

## Roofline

The machines had a round trip of 1.5 to 2.4 and a sync of about 0.5.

| step | cost | floor |
|---|---|---|
| the client uploads 330 KB, and gets the answer | measured | 3.7 |
| gateway to writer | a round trip | 2 |
| writer to follower | a round trip and a sync | 2.5 |
| writer to coordinator | a round trip | 2 |
| etcd's leader to a follower | a round trip and a sync | 2.5 |
| **total**, without any queue or computation | | **12.7** |

An appender on another host than etcd's leader adds a round trip. This is the floor for one shard. A
batch waits for the slowest of 48, so its median is near the 98.6th percentile of one commit.

## Each change by itself

`waybill_commit_latency` runs 8 x 3 in simulated time, with realistic delays. Its processors never
saturate, and its p99 is set by the pauses that it injects.

| parts in flight | appends in flight, spacing | p50 | p99 |
|---|---|---|---|
| 1 | 1 | 32.1 | 64.6 |
| 1 | 2, 4 | 29.2 | 63.4 |
| 8 | 1 | 20.5 | 59.8 |
| **8** | **2, 4** | 18.4 | 59.3 |
| 8 | 4, 2 | 16.5 | 56.6 |

Virtual machines with 2 shared vCPUs and a tunnelled network follow, under the standard load. These are
single runs of about 10 s, and steal time varied from 0 to 35%, so only large differences mean anything.

| 8 x 3 | p50 | p99 |
|---|---|---|
| release 1, two runs | 41.2, 46.3 | 63, 77 |
| neither pipeline | 39.2 | 60 |
| chained parts | 29.4 | 52 |
| chained parts, and no spacing of appends | 27.9 | 48 |

- **Chained appends gained nothing measurable there:** a commit spent 9.9 at the coordinator, against
  10.0. Eight appends in flight, 1 ms apart, made each append take 12.4.
- **The appender on the host of etcd's leader** appends in 4.5 to 5.6, against 6.6 to 10.8.
- **Reno instead of BBR** made no clear difference. I had expected pacing to delay the uploads.

## 48 x 3 reverses the result

The settings that won in the simulator were worse than release 1 on 144 machines.

| group interval | appends in flight, spacing | p50 | p99 | mean at the coordinator | mean append |
|---|---|---|---|---|---|
| release 1 | 1, 5 | 64 | 147 to 158 | 11.4 | 4.8 |
| 2.9 | 4, 2 | 77 to 79 | 157 | 29 | 14 |
| 5, with network threads in the coordinator | 3, 3 | 70 | 147 | | |
| 8 | 1 | 59 | 103 to 113 | 21 | |
| 8 | 2, 4 | 57 to 63 | 143 | 14.2 | 6.7 |

An earlier series found 8 and 14 alike (54 and 55 to 59), and so were shared ticks of 12 (56 to 60) and a
run without lookups (55).

**The bottleneck is the appender's message rate.** Each commit costs it a request, a reply and an edit for
each other replica: about 10,000 messages a second each way. Its host was 75% busy, with 1.3 cores in the
network tunnel and 0.54 in the coordinator's thread, and etcd's leader competes for the same cores.
So the group interval is 0.2 for each shard, and at least 2, with two appends in flight. That holds the
cluster to 5,000 commits a second.

[Performance](../docs/performance.md#separate-machines) has the final runs. Of the mean commit, the queue
fell from 18.1 to 8.2; the syncs (4.7, 4.0) and the coordinator (11.8, 13.4) stayed. The mean batch takes
43 at the gateway and the mean commit 26: most of the rest is the wait for the slowest shard.

On one machine, the pipelines change nothing at 48 x 3 (29.3 against 29.2), because the shared disk sets
the pace. Shared ticks used to switch themselves on by the sync time. They are now a setting, which
`local up` passes to a large cluster.

## A wrong guess

Commit order needs a version in each part before the part is committed. At first the coordinator deferred
a part until the log's index had reached that version. With 8 ms groups and one append in flight, the
median rose to 115, of which 78 at the coordinator. A shard then made parts faster than the log made
records, so its versions ran ahead until each part waited for eight records. The manifest now keeps the
head's version, and the coordinator defers nothing.

## A commit intent

Commit 3177bbe sends the commit while the syncs run, and acknowledges when both are done. In the
simulator (an earlier pause profile, four appends in flight) the median fell from 16.3 to 13.0, and the
p99 rose from 31 to 39. That is an upper bound on the gain: the prototype has no abort, and its reads do
not wait for intents, so it is unsafe.

It was removed. At 48 x 3 it could hide the 4 ms of the syncs, of about 50. A safe version must resolve
each intent with another message to the appender, which is the bottleneck.

## Not built

- **Relays** that combine the commits and edits of a rack into one message for each append. This attacks
  the measured bottleneck, and is the next thing to try.
- **Votes sent straight to the coordinator** save half a round trip, and double its incoming messages.
