# Recent rows, and which replica gets a lookup

## Problem

Lookups took about half of the event loops' CPU time under the standard load. A timeline has about ten rows, most of
them alone in an insert part, and each such hit opened every column of a block. In a profile of 8 x 3 on a busy machine,
reading the parts was 12% of the loops' time and selecting them 2%. Every replica got lookups for the whole shard, so the
three also cached the same pages of old data.

## Roofline (reasoning)

One hash probe, a dependent cache miss for each of six rows, and their copy: about 2 us. Each row must be decoded once
in the cluster, or kept by the writer: 17 rows for each lookup of the standard load.

## Options

One binary ran four variants at once, each on a quarter of the shards of 48 x 3, on a quiet 32-vCPU machine (commit
779e2df0). The figures are cores of the event loops, scaled to all shards, from two runs of 13 s. The relays were all in
one quarter, which adds about two cores to it, so that quarter is listed apart.

| variant | without relays | with relays |
|---|---|---|
| **A third of the hashes on each replica, decoded** | 12.2 | 14.3 |
| The same thirds, not decoded | 13.2, 13.1 | |
| A random replica, decoded where that pays | 13.0, 12.9 | |
| All lookups on the first replica, the writer, decoded | 12.1 | 14.0 |

So decoding gains about 0.9 cores, and needs the thirds for 0.7 of them. A variant changes only the replica's side here,
and each figure is one run.

- **The writer** is 0.2 to 0.3 cores cheaper, since it mostly knows a token's version already, and could save up to 0.2
  more by keeping its rows unencoded. But one disk then does all cold reads of a shard, and two caches stay unused.
  With thirds, each cache needs a third of the pages. That effect on cold data is reasoning; it was not measured.
- **Row-major insert parts** were not built. They would remove the encoding (3.0% of the loops) and the decoding (1.8%),
  but an insert part would grow from about 84 to 160 bytes for an event, on three disks and two links. That is 230 more
  bytes written for an event, where about 530 are written now.

## Design

Lookups fill the index, from the checksummed part of a live manifest entry, and the entry's removal drops its rows. So the
write path and the formats are unchanged, and a replica need not know which third is its own: after a failure it starts
to decode another. A shipment with an erasure, or with over 256 recent rows, is read from its parts.

A gateway with a replica of the shard uses it for every hash, through a direct call, since a forward costs over 100 us.
The call runs detached and with a timeout, like an RPC's handler. Cancelling it would free its slot while a hung disk
still held the thread. A gateway sends a shipment that it has just seen to a random replica, so a viral one uses all three.

## What failed

- **A credit for each hit**, spent at once on decoding, also decoded the thirds that got few lookups: decoding took 5.3%
  of the loops at 8 x 3, where a gateway has the shard of one lookup in eight. A part of a third gains only that
  part of the hits, so decoding pays either for all parts or for none. A balance now compares the savings with the
  cost of every new part. Decoding then took 2.4% at 8 x 3 with routed lookups, and 1.8% at 48 x 3 with plain ones.
- **Counting only hits** missed the filters. Without a commit tick, the counters of an instrumented build showed about
  1,100 filter probes for each lookup. They now count as savings too.
- Four runs of the comparison on the shared development machine differed by 2%, because the writes had stalled.

## Tokens

A follower learns of a commit with the next part, so it asks a coordinator about a newer token. At 48 x 3 the
coordinators took 0.28 cores without tokens and 0.28 to 0.31 with them, and the nodes' share was within the noise.
Two alternatives were calculated, and not built:

- Announcing each commit to the followers is 50 calls a second for each, against about 16 for tokens.
- Sending new tokens to the writer spares most calls, but those lookups miss its decoded third. That leaves a gain of
  about 0.06 cores, and none for routed clients.

## What remains

Blocks of merged parts are now 5% of the loops. Keeping the decoded rows through the first merge would avoid over half of
that, but only for shipments that live for seconds, as the load generator's do.
