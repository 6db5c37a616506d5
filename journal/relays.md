# Relays

## Problem

A batch of 1,000 events cost two messages for each shard, so at 48 shards a message carried 21 rows, and at 480 two. Every
writer called the appender, whose message rate set the commit interval: 9.6 ms at 48 shards, and 96 ms at 480. An event
therefore became more expensive, and slower, with each shard.

## Roofline

With a writer, a tick costs a shard at least six messages: its rows, the part to two followers, their votes, and the reply. A
batch costs two for each group. At 48 shards, six groups and a tick of 20 ms, that is 29 + 12 for a batch. The relay needs
eight for a shard, and 56 in all. Between the gateway and its answer, release 3 has six hops and an append, and the relay ten.

## Design

The relay is two independent combiners, one for writes and one for commits. Neither decides anything. The writer still
acknowledges, so counts, receipts, tie order and the agreement of replicas are those of a direct write, and any failure of a
relay is a lost message.

| question | options | choice |
|---|---|---|
| What is combined | The frames of ordinary requests in one system call; or one request with segments | Segments. With frames, each share would still be parsed, checked and scheduled by itself, at an estimated 20 us over three hops: 10 us for an event at 480 shards. The price is that one slow duplicate check delays the shard's whole tick, so late batches have their own request. |
| Who retries at a shard | The gateways; or the relay, with the same `ShardSender` | The relay. One node then follows a takeover, instead of 144. A gateway adds one direct round after any error, which also isolates a batch whose expired row has failed the combined request. |
| Who leaves a failed relay | Each gateway for itself; or all | All. A gateway reports its failure, and the relay yields for a minute. Two relays would double the group's parts. |
| A slow relay refuses or serves | | It serves, and says that it yields. If all candidates yield, the cause is shared, and direct writes would multiply the load. |
| The resend after a relay's failure | To the next relay; or directly | Directly, and to a replica in another rack first. The next relay would need a second detection if the rack has failed. |
| When to bypass | By the gateway's rate; by the relay's; by the writer's | The writer's, with a threshold from [separate machines](#separate-machines). A gateway sees too few batches, and a bypassed relay would stay idle for good. |

## What failed

- **A relay at 20 Mbit/s** cost 430 to 620 ms in the simulator. Its queue grows before the verdict on its slowness, and the
  RPC layer sends no probe while bytes arrive. A gateway whose call is late now sends an empty one behind it, which a
  slow shard does not delay: 220 to 370 ms. Resending every late call would have done so at each election of etcd.
- **That empty call** had a timeout from the latency of the successful calls. With all nodes 60 ms slow none succeeded, so every batch was
  written twice. A failed call now counts as a lower bound.
- **A relay that delays its messages by 100 ms** cost 636 ms, since it is on the path four times. Hedging the commit at three
  times the mean latency gave 559, because the hedged commits raised that mean. A writer now also commits directly for 500 ms
  after a late one: about 290 ms.
- **A commit that overtook its predecessor** on the direct route started a cascade. Each later commit was sent behind one that
  was about to fail, and so failed once itself. A failure now holds back all later commits, and none takes a shorter route
  than its predecessor.
- **A relay without coordinators** kept the topology from before a split, and retried for 800 ms. It now returns misrouted rows at once.
- **A relay at 20 Mbit/s during a split** cost up to 790 ms. The relay tried every replica of the replaced shard over its slow link, and the gateway's resend tried
  the relay as the third replica. The relay now stops at the first refusal, and the gateway then skips it, which took the default seed from 643 to 585 and then 356 ms. **Four seeds of 48 still take 539 to 790 ms.** In the one that I traced,
  the relayed call succeeded after 614 ms. Presumably the earlier slow calls had raised the estimate from which the empty call takes its timeout.
- **A row within a lost part** failed its tick's whole request, which the relay then retried for 800 ms. The writer now refuses such a
  request at once, as a request error. The gateways write directly, and only the batch with that row waits.

## Figures

`waybill_commit_latency --pause-interval-ms 1000000`, one run each of 0.2 to 1 s at the standard load. A hop takes 1 to 1.5 ms.
**Processors never saturate there**, so it shows what the relay's hops cost, but not the appender's queue that it removes.
Messages are those of writes, replication and commits, for a batch.

| shards | tick, ms | direct: messages | p50, ms | relayed: messages | p50, ms |
|---|---|---|---|---|---|
| 48 | 3 | | | 285 | 25.0 |
| 48 | default: 9.6 direct, 5 relayed | 154 | 25.0 | 171 | 26.7 |
| 48 | 10 | | | 93 | 31.7 |
| 48 | 20 | 124 | 36.4 | 56 | 40.4 |
| 160 | default: 32 direct, 5.3 relayed | 347 | 40.5 | 159 | 27.3 |
| 160 | 20 | | | 50 | 41.2 |
| 480 | 20 | | | 63 | 42.2 |

If 2% of the messages take up to 10 ms, the defaults at 48 shards give 29.1 direct and 33.1 relayed.

A commit costs the nodes about 1 ms of CPU time, in eleven wake-ups. Its profile is flat: the kernel has 46%, mostly for
switches and `send`, allocation 5%, and encoding 3%. So the tick is the only large lever.

The relayed rows with the default tick at 48 shards preceded the present bypass.

### One machine

48 x 3 on a quiet 32-core machine under the standard load, three alternating runs of 30 s with a tick of 20 ms. The new build also has the
changes to lookups and idle work, so its gain is not the relays' alone. Release 3's first two runs had a busy host.

| build | ack p50, ms | ack p99 | cores |
|---|---|---|---|
| release 3 | 35.1, 43.5, 31.7 | 74, 153, 50 | 18.2, 18.5, 17.5 |
| new | 28.4, 28.0, 27.5 | 49, 53, 44 | 15.6, 14.9, 14.7 |
| new, with routed lookups | 27.5, 27.6, 28.9 | 45, 47, 301 | 11.2, 11.0, 11.4 |

| tick, ms; parts and appends in flight | ack p50, ms | ack p99 | cores |
|---|---|---|---|
| **20; 1, 1** | 28.3, 26.9, 27.4 | 48, 50, 60 | 15.0, 14.4, 15.0 |
| 12; 2, 2 | 27.0, 24.7, 27.0 | 55, 53, 58 | 17.6, 16.4, 17.0 |
| 8; 3, 2 | 45.1, 33.8, 35.6 | 148, 81, 76 | 19.3, 19.0, 18.9 |

**A p99 of 35 ms is missed.** The syncs of a tick take 6 ms on the one disk, and the coordinator another 6. A shorter tick
lengthens the latter by what it saves, so `local up` keeps 20 ms.

## Cohorts

At 4 x 3, a batch's first commit started an append, and the other three waited 4 ms for the next. A commit now names its batch, or
its tick, and the number of calls to expect. The appender waits for them for up to one append interval. That interval became a
mean, with a burst of two, so that a straggler does not wait again. Guessing the number from the last appends would have
delayed the batches that have one shard.

| 4 x 3, standard load, a busy machine, two alternating runs of 6 s | ack p50, ms | at the coordinator | etcd, cores |
|---|---|---|---|
| before | 13.8, 13.1 | 7.8, 7.0 | 0.59, 0.47 |
| cohorts | 10.0, 10.3 | 5.5, 5.5 | 0.47, 0.37 |

## The relay acknowledges

The commit "Prototype an acknowledgement by the relay" answers the gateways as soon as the coordinator does, which saves two
hops of ten. At 48 shards the simulated p50 fell from 26.7 to 24.2 ms, and with stragglers from 33.1 to 29.3. It is unsafe, because no
replica may know of an acknowledged write. A safe one lets the replicas [agree](../docs/architecture.md#reads) on no version while a commit is
with a relay, so they would refuse bounded reads after losing it and the coordinators together. It was removed.

## Not built

- **The outcome rides on the next tick**, which saves two messages more. It needs that acknowledgement, and more lookups with a token would call a coordinator.
- **Votes go straight to the relay**, which saves one hop, but moves the rules for holders and racks there.
- **The relay builds the parts**, and any two replicas suffice: only as [a prototype](any-two-replicas.md).

## Separate machines

One machine and the simulator leave three questions. Which default tick suits separate machines, where a message costs more than a
hop? Do the relays halve release 3's latency at 48 x 3? And do single writers set the p99? The appender's load shows only at that size.

48 x 3 ran on 144 virtual machines with 2 shared vCPUs, with three control hosts and eight drivers, on a tunnelled network with a round trip
of at least 2 ms. **The machines were very noisy**: in the last series the hosts withheld 42 to 52 cores in all, and over half a core from 30 to 41 machines.
Each run is a new cluster and 15 s of the standard load. The figures are the medians over the drivers, in ms, in the order of the runs.

| build | ack p50 | ack p99 | cores |
|---|---|---|---|
| release 3 | 60, 86, 78, 91 | 157, 281, 251, 488 | 20.0 to 20.7 |
| new, direct | 76, 91, 65, 86 | 288, 362, 406, 240 | 20.4 to 21.4 |
| new, relayed | 94, 103, 89 | 290, 313, 428 | 22.3 to 23.7 |
| relayed, without cohorts, and commits wait 1 ms | 91 | 364 | 22.8 |
| that, with direct commits | 91 | 294 | 22.4 |
| that, with a tick of 10 ms | 100 | 563 | 19.8 |

An earlier series of 25 s, before the 16 worst machines were exchanged, gave a p50 of 73 for release 3, 112 relayed, 105 with a tick of 10 ms,
and 99 with the relay's own acknowledgement. That prototype answered two batches with wrong counts; it matches a commit to a request only by its tick. No
other run had a failed request or a wrong answer.

- **The goal of half the latency is missed, and relays made it worse**, by about a fifth of the median. A batch waits for the slowest of 48
  shards, so each further pass through a machine that may be stalled counts: a relay has four, and a writer one more.
- **A wrong guess: the appender is the limit at 48 shards.** Direct commits took 9 to 15 ms there, and relayed ones 15 to 27.
- **No tick helps.** At 5 ms a relay saves no messages at this load, and at 10 ms it waits as long as a direct write. So the tick stays, and
  the bypass now covers this case: without a configured tick, 48 shards use relays from 625 batches a second, and 160 from 190. Those thresholds
  follow from the simulator's message counts, and were not run on separate machines.
- **Single machines do seem to set the tail.** The median writer's syncs took 4 ms, and the worst writer's 8 to 37 on average; the mean commit
  took about 22 ms, and the median batch about 80. The design in which any two replicas suffice was therefore [built and compared](any-two-replicas.md).

### One stalled writer ended the bypass

A later series at 48 x 3 had a median of 98 to 118 ms, against release 3's 69 to 97. The load was 500 batches a second, below the threshold of 625. Yet the counters showed
a fifth of the shares and a third of the commits passing a relay. A gateway ended its bypass if any one of 48 writers reported a high rate, and a
writer that has stalled counts its backlog as one. The majority of a batch's writers now decides. With that rule, [no batch passed a relay](time-budget.md#what-did-not-matter) at that load.
