# One set of time zone rules

## Problem

Two nodes with different tzdata stored one local time as two events. The test for it also showed
release 1 splitting one day's 50 events between two buckets, since each replica used its own rules.

## Options (reasoned, not measured)

| option | verdict |
|---|---|
| Embed tzdata in the binary | Two releases still disagree during an upgrade, and a rule change needs a release. |
| Compare tzdata versions | Every update would stop all local times, in every zone. |
| Compare with all other nodes | One odd node stops all, and one of 144 is always down. |
| Store the rules in the log | Also stable over time, but needs a finalize first, a command to update them, and a reader of its own. |
| Use local rules only where a majority of the coordinators have the same offset | Kept. |

Two majorities share a coordinator, so two nodes never accept different offsets from the same
coordinators. A process keeps the rules that it has loaded, so votes are cached by incarnation, without
a timeout. Keying them by the incarnation alone failed the test; coordinators that register in one
record share it.

## Limits

A node's first use of a zone needs two coordinators. A release 1 coordinator has
[a substitute](bugs/release-1-zone-vote.md), and a release 1 node checks nothing. A time that is resent after the majority's rule for it changed
[is refused](bugs/resend-after-tzdata-update.md).
