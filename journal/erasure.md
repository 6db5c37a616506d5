# Erasure as a row

## Problem

A wrong scan, or a recipient's personal data, could not be removed. A removal must hold against
everything that brings a row back: a resend, a returning disk, a quarantine restore, `recover` and a
restore. It must touch no other event, and cost a cluster without erasures nothing.

## Options

| option | result |
|---|---|
| A tombstone tied to a version: it removes the rows committed before it. | Each of the paths above commits the row again at a later version, so the row returns. An erasure that is itself inserted again removes newer events. Not built. |
| A list of erasures in the manifest. | It goes through etcd and every checkpoint, is lost with the log, and needs its own rules for splits and backups. Not built. |
| A section of the part file. | A new part format, and a second path through the writer, the merges, salvage and the backups. Not built. |
| **A row of the shipment, at a time after every event's.** | Chosen. It is a predicate on the identity of events, so it commutes with inserts, and a repeat is a duplicate. Commit, replication, splits, the quarantine and recovery are unchanged. |

The time is one day after the year 9999, so a read's time range excludes these rows, and a merge,
which divides its rows by day, gives them their own outputs.

## Decisions

- **`to` is never in the future.** An erasure without an upper bound would swallow the events of a
  reused id forever. Stored events with later times, such as planned ones, are retracted one by one.
- **One place for reads.** `Replica::PinParts` attaches the shard's set to each `VisiblePart`. The set is
  null without erasures, and a lookup drops it after one probe of a filter of hashes for each run.
- **A missing part with erasures blocks its hashes.** Serving without it would return erased events.
- **A merge says what it has applied.** An entry's `erasure_version` spares reads the older erasures. The
  merge reports the count and digest of the omitted rows, and each holder recomputes them, so the check
  that a merge loses no row remains. An entry that `recover` or a restore lists has version 0.
- **The directory of backups keeps the erasures apart.** Inside a backup they would be deleted with it,
  and the restore of an older one would return the events.
- **A restore removes nothing.** It omits the erasures that cover an event of its target, which may be
  another cluster with the same ids. For that reason, foreign quarantine entries bring no erasures.
- **A purge has two stages.** A node can fetch a part from a peer that has yet to rewrite it, so the
  segments and the quarantines are cleaned only once every node has reported clean live parts.

## A failure

Each node's purge job applies the erasures up to the version at which it starts, and only a shard's
merger rewrites parts. Under a stream of erasures, a peer that started later waited forever for a merger
whose job had finished. The recorded load with crashes found it. A finished job now continues its passes
until the second stage starts.

## Figures

Four shards took the standard load for 15 s, beside 40 retractions a second, about one for each 1,000
events. The machine was busy (load 90 on 32 cores), so only large differences would show.

| run | CPU seconds of the nodes | ack p99 | lookup p99 | `erase --wait` afterwards |
|---|---|---|---|---|
| no retractions, twice | 12.3, 13.7 | 145, 143 ms | 43, 47 ms | |
| retractions | 13.2 | 118 ms | 37 ms | 2.1 s |
| retractions and a feed consumer | 16.6 | 82 ms | 22 ms | 0.7 s |
