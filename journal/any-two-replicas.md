# Writes for which any two replicas suffice

## Problem

A batch waits for every shard, and each shard for its writer. On [separate machines](relays.md#separate-machines) the worst writer's
syncs took up to nine times the median one's, and relays added further machines to the path. The goal there is half of release 3's median and p99.

**Two prototypes without a writer were built. Neither reached that goal on real machines, and both are unsafe, so the writer stays.**

## The prototypes

The commit "Prototype writes for which any two replicas suffice" has both, as `--part-builder`. A node encodes each shard's part
and sends it to all three replicas. Each decodes it, checks the rows against its manifest and against the parts that it has
accepted in the last 5 s, and syncs it. With two votes for every shard, the builder makes one commit call. That has no expected head:
two parts with the same row cannot both get two votes. A refused part goes to the shard's writer.

| builder | machines that a batch needs, beside the control hosts | hops | parts a second at 48 shards |
|---|---|---|---|
| writer (the product) | the gateway and 48 writers | 6, or 10 with relays | 5,000 |
| relay | the gateway and 6 relays | 6 | 9,600 |
| gateway | the gateway | 4 | 24,000 |

Both pay for the checks, three syncs, the receipts and the manifest before the acknowledgement. They lack what only faults need; see
[what is unsafe](#what-is-unsafe). So their figures are the best that a safe version could have.

## Simulator

`waybill_commit_latency --shards 48 --duration 2`, one run each, as p50 / p99 in ms. A pause takes 10 to 50 ms. Processors never saturate,
and the wall clocks differ, so the relays' ticks are not aligned.

| builder | no disturbance | 2% of the messages take up to 10 ms | each process pauses every 5 s | every 1 s | messages for a batch |
|---|---|---|---|---|---|
| writer | 25.2 / 27.9 | 29.3 / 37.4 | 25.9 / 54.8 | 38.2 / 72.1 | 154 |
| writer, relayed | 27.1 / 30.2 | 33.3 / 41.1 | 27.0 / 56.5 | 39.4 / 76.6 | 170 |
| relay | 21.5 / 24.5 | 22.9 / 31.5 | 21.4 / 28.3 | 22.6 / 46.7 | 132 |
| gateway | 14.4 / 17.3 | 14.7 / 23.1 | 14.7 / 17.5 | 15.1 / 36.0 | 285 |

## Separate machines

One machine has no independent stalls, and that program charges no CPU time. So the question was: at 48 x 3, does either prototype halve
release 3's median and p99, or does the coordinator saturate first? The hosts turned out to be saturated at that size, which
left a second question for 16 x 3, and that of what one slow machine costs.

The storage nodes had 2 shared vCPUs, and were the least disturbed 144 of 170, or 48 of 60. The network was tunnelled, with a round trip of
at least 2 ms. Each run is a new cluster under the standard load, for 15 s or 10 s, and the builds alternated. The latencies are the medians
over six drivers, in ms, in the order of the runs.

| 48 x 3; the hosts withheld 36 to 49 cores | ack p50 | ack p99 | cores | stored twice |
|---|---|---|---|---|
| release 3 | 69, 78, 97 | 210, 277, 762 | 22.0 to 22.3 | 0 |
| writer, with [a fault in the bypass](relays.md#one-stalled-writer-ended-the-bypass) | 118, 98, 102 | 453, 437, 326 | 23.4 to 23.7 | 0 |
| writer, relayed | 106 | 301 | 25.6 | 0 |
| relay | 614 | over 4,000 | 28.7 | yes |
| gateway | 68, 114, 97 | 2,130, 3,170, over 4,000 | 40.0 to 46.5 | yes |

| 16 x 3; they withheld 6 to 11 | ack p50 | ack p99 | cores |
|---|---|---|---|
| release 3 | 40, 38, 42 | 96, 121, 246 | 6.6 to 7.4 |
| writer | 39, 29, 38 | 114, 153, 171 | 6.4 to 7.2 |
| relay | 31, 32, 34 | 74, 69, 91 | 6.4 to 6.7 |
| gateway | 31, 27, 28 | 168, 96, 102 | 7.1 to 7.4 |

At 16 x 3 every answer and count was right. At 48 x 3 both prototypes had failed requests and wrong answers.

- **The gateway's parts do not scale.** A node gets a part from every batch in the cluster, so at 48 shards the cores doubled, and
  the weakest nodes' event loops saturated. Such a node is also a gateway, and its own batches then timed out.
- **A wrong guess: the coordinator saturates first.** With 24,000 entries a second, its host's processes used under one core.
- **The relay's parts had the best tail**: 0.6 of release 3's middle p99, and 0.8 of its median, on no more cores. Three runs this noisy only suggest that. The one
  run at 48 x 3 collapsed, with rows stored twice from its third second on. I attribute that to the gateways' resends to the writers, whose head check then kept
  losing against the parts that need none.
- **The simulator promised more** because its appender and gateways are never short of CPU time. On these machines a lookup's p99 was
  20 to 54 ms at 16 x 3, so a single gateway's stalls already exceed most of the goal.

### One slow machine

16 x 3, one run each. Four writers in turn were slowed for 7 s, and the drivers did not use them as gateways. No request failed, and the counts were exact.
Undisturbed seconds had waits of up to 124 ms, and with release 3 up to 709, so these machines cannot show a p99 of 1.5 times the steady one.

| longest wait, ms | a delay of 50 ms | 3% loss | 20 Mbit/s | 100 IOPS |
|---|---|---|---|---|
| release 3 | 297 | 393 | 406 | 202 |
| writer | 223 | 261 | 135 | 95 |

The median was back at the steady one within 3 s of the delay and the bandwidth limit, and within 4 s of the loss. No relay ran at this rate.

## What is unsafe

| promise | what breaks it | what a safe version needs |
|---|---|---|
| Each event is stored once | A resend commits through the writer while the first part is undecided. **This was observed.** | One check for both paths. A fence between them starves one. |
| Equal times are in commit order; the feed's versions rise | The builder takes both versions from its own clock and log index | An order among a shard's parts |
| Reads without a coordinator | No replica knows of an acknowledged commit. **This was observed**, as missing events; since then a replica with an undecided part agrees to nothing. | That refusal, and a bound on it |
| Undecided parts are removed | Nothing ends a part that has no expected head | A last version for its commit, as for an attach |
| A second rack; splits; erasures | Only the writer applies those rules | The same rules in the builder and the voters |

## Choice

The writer stays. If this is built again, it should be the relay's variant **with the head check**: the relay chains its parts as a writer does, and each
replica checks a part against the head that it names. That removes the first, second and fourth row above, since a relay and a writer then compete as two
writers do today. It will not help on one machine, where [the disk sets the pace](ack-tail.md), and a relay would encode its eight parts in series.
