# The change feed

## Problem

A job that polls by `event_time` misses every late event. A consumer needs each change once, through
merges, splits and failovers, and a cluster without a consumer must not pay for it.

## Options

| option | result |
|---|---|
| Keep the insert parts, or a log of them, for a time. | It writes every event twice, or delays merges, also without a consumer. A cursor expires, `oldest` needs a second mechanism, and erased bytes have one more home. Not built. |
| Order the feed by commit version within a shard. | A merged part is sorted by hash, so each page would scan all of it. Not built. |
| **Windows of commit versions, each read in hash order.** | Chosen. Each row has its commit version already, so the feed stores nothing. |

A cursor has, for each hash range, the version up to which it has read. A page opens a window up to the
shard's head, and scans the parts whose insert versions overlap it. At the tail those are a few insert
parts in memory. Far behind, it is one pass over the merged parts, as in an export. A shipment has one
hash, so sorting each hash's rows by version gives its commit order. Hash ranges and commit versions
survive splits and shard merges, so cursors do too.

## Decisions

- **A 410 wherever rows can appear below a cursor's version, or vanish.** That is a new epoch, another
  history of the log, an accepted loss and an attached part. The last two set the manifest's
  `feed_start_version`.
- **An empty page is confirmed by a strong read.** Pages with changes use any replica that has the cursor's
  version, and cost the coordinators nothing.
- **A `reorder` row is the change, and not its announcement.** At first a restore wrote the row, and then lowered the
  stored order version with a merge. A failure between the two commits left the consumer ahead of the timeline. One
  commit for both would need a merge that also moves the head. Instead, the three scans of a part apply the row, as they
  apply an erasure, so the feed and the reads change with one insert. That removed the list of changes in the request, the
  merge's declared digest change, which its checker now computes, and the row's nonce: an event that is lost and sent
  again gets the same order version from the same row. A restore still rewrites the parts afterwards, and a backup
  before it starts, because both read stored order versions.
- **A waiting request polls.** Replicas keep no state for a consumer. With many idle shards, a notification
  would be cheaper.

## A large shipment

A part sorts a shipment by time, and the feed by commit version. So each page within a shipment decoded all of it: 2,000 to 5,000 changes a second at 3 million events.
The index has the commit versions and the times of each section and block. `SelectChanges` takes from them a key that bounds one page, and the times of the blocks that may have rows up to it.

| option | outcome |
|---|---|
| Skip blocks by the bound that the scan has found so far | Not built. If the times fall with the commits, the scan meets the first changes last. |
| Skip each block by its own commit versions | Not built. Of two copies of a row, the scan could meet only the later one, and return it as a change. |
| **Skip by time, in all parts alike** | Chosen. Copies and ties share their time, so the pages are the same as before. A block with other shipments is decoded, since its bounds span the day. |
| A sorted copy of the shipment, kept between pages | Not built. Replicas keep no state for a consumer, and it needs memory or disk in proportion to the shipment. |

Erased rows count in the index, so a page that is not full is repeated with eight times the rows. **If the times are equal or random, each block has rows of each page**, and only the last option helps:
such a page of a shipment of 2 million took 67 times as long as a usual one. An export of as many equal times took 16 times as long, for the same reason.

## Mirrors

- **A page is one write.** Erasures and `reorder` rows commute with inserts, so the page's order needs no sequence of commits, and a
  repeat is a batch of duplicates.
- **An event that both clusters have takes the lower order.** After a failover, producers resend to the second site what the first had
  not passed on. A page with duplicates therefore compares the stored order versions, and writes `reorder` rows. Two mirrors in
  opposite directions then converge, and stop, since a duplicate is no change.
- **A 410 restarts from the oldest change**, without an operator, unless the cursor is another cluster's. The cursor file also names
  the target, because a new, empty target would silently lack everything before the cursor.
- **The next page is fetched while the target writes.** Only the saved cursor waits for the acknowledgement.

## Figures

Four shards took the standard load, 41,700 events a second, for 15 s, on a busy machine (load 90 to 100 on
32 cores). The lag is from the acknowledgement of a probe event to its line from `waybill changes --follow`.

| run | lag p50 | lag p99 | ack p99 | one consumer from `oldest`, 626,000 changes |
|---|---|---|---|---|
| 1 | 33 ms | 332 ms | 217 ms | 1.9 s, and 1.0 CPU seconds of the nodes |
| 2, with retractions | 16 ms | 81 ms | 82 ms | 1.7 s, and 1.1 CPU seconds |

So one consumer caught up at 8 to 9 times the live rate.

`benchmarks/cluster/change_feed.py` repeats that with one retraction for each 1,000 events, and adds a mirror. It has run only beside compilers
(load 75 to 150), on tmpfs, with four shards and 8 to 10 s a run. So the ack p99 of the load alone ranged from 34 ms to 3 s, and the cost of a consumer is unknown.

| run | lag p99 | the source's ack p99 in the same runs |
|---|---|---|
| consumer, five runs | 43 ms, 0.5 s, 3.9 s, 5.1 s, 6.2 s | 21 ms, 0.5 s, 1.3 s, 0.9 s, 5.2 s |
| mirror, three runs | 1.3 s, 1.5 s, 8.5 s | 0.9 s, 0.9 s, 4.3 s |

The exports of the mirror and its source were equal after each run. One consumer read from `oldest` at 244,000 and 274,000 changes a second, about six times the
live rate. One mirror copied 54,000 and 64,000 events a second, so a larger load needs several, with `--partition`.

On an otherwise idle machine (commit 8b5e1c2a, four shards, 8 s a run), the host withheld several cores from the second mirror on. A timeout ended
the script before its catch-up.

| run | lag p99, ms | ack p99, ms | lookup p99, ms |
|---|---|---|---|
| alone | | 9.6, 8.0, 92 | 1.7, 1.5, 20 |
| consumer | 39, 51, 264 | 10.0, 9.6, 178 | 1.8, 1.6, 68 |
| mirror | 52, 229, 589 | 10.2, 68, 246 | 1.7, 26, 103 |

## Catching up

The goal is ten times the live rate, 417,000 changes a second for four shards. I expected the scan of the merged parts to be the limit.
A profile of one consumer from `oldest`, in CPU microseconds for a change of 430 bytes:

| stage | time |
|---|---|
| The replica's scan | 0.26 |
| Rendering on the gateway, of which `fmt` took a fifth for 48 hexadecimal digits | 0.68 |
| The nodes' event loops: copies of the rows and of a 4 MB body | about 0.5 |
| The command: receiving, parsing, copies into growing strings, and the pipe | 0.6 |

No stage was saturated, but they ran in sequence, and the command also waited for its reader and for the cursor's sync. It now
requests the next page while a worker writes the last. The digits no longer use `fmt`, and two buffers are reserved.
2.4 million changes into `wc`, four runs each, alternately, at a load average of 54:

| | seconds | multiple of the live rate | CPU seconds of the nodes |
|---|---|---|---|
| before | 6.0, 5.4, 5.6, 5.3 | 10 to 11 | 3.1 to 3.7 |
| after | 3.2, 2.8, 4.1, 3.6 | 14 to 21 | 2.3 to 2.9 |

The changes were not timed separately; the nodes' column is that of the digits. One cursor is a chain, so the scan, the rendering
and the transfer of a page still add up, and bound a consumer at about a million changes a second. A larger cluster needs partitions.

A command that has caught up reads at most 40 pages a second, since it no longer waits for its own sync before it asks again.

## On a quiet machine

`change_feed.py` at commit 9466463e, on 32 cores, 15 s a run, in this order. The baseline has the probes' writes too. A consumer's run has one
retraction for each 1,000 events. Times are p99 in ms, and cores are the cluster's.

| cluster | run | lag | ack | lookup | cores |
|---|---|---|---|---|---|
| 4 x 3 | alone | | 31.2, 8.6, 9.7 | 4.22, 1.42, 1.52 | 1.5, 1.4, 1.4 |
| | one consumer | 44, 45, 46 | 10.4, 8.4, 9.6 | 1.70, 1.49, 1.61 | 1.9, 1.6, 1.7 |
| | one consumer from `oldest`: 14.6 and 13.8 times the live rate | | 10.0, 10.2 | 2.43, 2.53 | 1.7, 1.8 |
| | one mirror | 80, 78 | 12.2, 10.1 | 1.81, 1.63 | 1.6, 1.6 |
| | one mirror, while a writer and the appender of each cluster, and the mirror, are killed | 75 | 11.0 | 1.71 | 1.6 |
| 48 x 3 | alone | | 71.7, 51.7 | 3.81, 2.88 | 13.5, 14.1 |
| | 12 consumers | 70, 67 | 46.1, 72.7 | 4.48, 7.23 | 15.1, 15.8 |
| | 12 consumers from `oldest`: 5.6 times the live rate | | 393 | 73.7 | 15.9 |

Each mirror's export equalled its source's, and a mirror caught up at 242,000 and 282,000 events a second. It did not run at 48 x 3.

At four shards the first baseline is an outlier. In the other two pairs the ack p99 did not rise, and the lookup p99 rose by 5 and 6%. At 48 shards the host
withheld 0.2 to 1.0 cores on average, most in the last run, and the ack p99 varies more than any effect. The lookup p99 rose by 18 and 151%, against a goal of 10.

The catch-up at 48 shards misses its goal, and delays writes. At the profile's 1.6 to 2 µs a change, five million changes a second need 8 to 10 cores and
2 GB/s of loopback beside the load, and the rendering runs on the threads that parse batches, at their priority. That is my guess at the cause; this run was not profiled.
