# The operator page and the cluster's traffic

The problem: someone who is paged at night has to see the cause at once, from any node, without
Prometheus. `waybill status` printed about 200 lines at 48 shards, and nothing in it said how much
traffic the cluster served or how slowly. Every figure below was taken on the 32-core machine while
other builds kept its load average between 50 and 150, so they are noisy.

## Getting the traffic to one place

Only the last option was built; the others were rejected by reasoning, not by measurement.

| option | why not, or why |
|---|---|
| The page asks every node. | 144 requests for each refresh, to other origins, which the origin checks refuse. |
| The serving node asks every node. | 144 calls for each refresh, a hung node delays each, and a page that opens after the fault has no history. |
| Heartbeats carry cumulative counters. | The coordinator needs a baseline for each node. A restart resets the counter, a new appender has no baseline, and a standby that forwarded one heartbeat an hour ago has a wrong one. |
| Heartbeats carry the counts since the previous report. | Chosen. A report stands alone, and a sequence number removes the copies that a forwarded or repeated request makes. A report that reaches no coordinator is lost, which only a display can afford. |

Reports come every 1.0 to 1.2 s. Counting each in the 2 s sample in which it arrives would give a
single gateway one, two or three reports a sample. So a report is divided among the samples that
its interval overlaps, and a sample closes 1.5 s after its end. Against `waybill bench` at 5,000
events/s and 300 lookups/s, the status showed 5,004 and 299.9. Its write p50 and p99 were 13.7 and
29 ms, and the client's 14.5 and 32 ms over the whole run. With 1,000 events in a batch and ten
batches a second, single samples still vary by about 10%, because a batch is indivisible.

A rack that fails takes the appender with it one time in three, and then the minutes before the
fault are what the operator wants. So the standby coordinators copy the history twice a second. The
same call tells the appender which of them run, which nothing had recorded. Killing the appender's
rack at 48 x 3 left a gap of a few seconds in the charts and no dip.

## What a request costs

`benchmarks/cluster/status_cost.py`, 144 idle nodes, 80 KB of JSON, three rounds each, CPU time for
one request:

| | coordinator | node | of that, the node's event loop |
|---|---|---|---|
| Rendered on the event loop, load average 65 | 0.08 to 0.16 ms | 1.5 to 1.7 ms | all |
| The same, load average 110 | 0.22 to 0.26 ms | 2.8 to 3.6 ms | all |
| Rendered on a worker, load average 110 | 0.18 to 0.23 ms | 2.3 to 2.7 ms | 0.45 to 0.53 ms |

I expected the coordinator to be the cost, and had considered a cache. It is a hundredth of a percent
of a core for one open page; the guarded write that proves it current is shared with the heartbeats,
which is also why a request takes 53 ms. The cost was the JSON, on the event loop that answers the
node's lookups, and it grows with the cluster. It now runs on a worker. The page asks only for the
samples that it lacks, about six of 150.

Redrawing a map of 1,440 replicas took 18 to 24 ms in headless Chromium, including layout.

## What looking at it changed

- The first throughput figure counted acknowledged events, duplicates included. With one shard of 48
  unwritable and a load of 10,000 events/s, it showed 165,000 events/s: every batch failed, and each
  retry was acknowledged again by the other 47 shards. It now counts inserted events.
- The first version said "Healthy" with an etcd member dead, although an alert pages for that. The
  coordinators now poll the members once a second, in the background, so that a hung member does not
  delay the status.
- "Down for 24 s" vanished when the rack held the appender, because its successor had never heard
  from those nodes. It is now a lower bound, counted from the takeover.
- At a load average of 140, the loss of a rack left the two other coordinators displacing each other
  for the 18 s that I watched, and no write succeeded. The page said only "Degraded", with the dead
  coordinator "up", because each new appender grants its peers 2 s. It now says that a takeover has
  just happened, and what it means if that line stays. The verdict's level still misses this case.
- A matrix of shards by racks makes a dead rack a red row and a dying shard a red column, and 1,440
  replicas on three racks fit 1366 x 657 pixels. With 36 racks it would be eleven twelfths empty, so
  the map then packs each rack's replicas. My first packed layout kept the rows of shard ids on
  top, where they read as column headings that they were not.
- A seeding replica takes a second row of its rack. Without a label, that row belonged to the rack
  above and the one below equally.

## Hostile text

A name can be any 255 bytes of UTF-8. The page builds text nodes only, and the policy's Trusted Types
directives make the browser throw on `innerHTML`, so a later edit cannot forget. Control and
bidirectional characters are escaped in the one function that writes text. The only link is to the
origin of an `http` or `https` URL, and the only command shown contains no name.

The test of a foreign origin was written before the origin checks existed, and failed as it should:
a page on another loopback port cancelled a running operation, since a POST without a body needs no
preflight.
