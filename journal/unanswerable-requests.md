# Requests that cannot be answered rightly

Each of these had an answer that was usually right, and no way to tell when it was not. They are now refused, with the remedy.

## An export over HTTP/1.0

The body ends with the connection, so whole lines before a crash equal a shorter export. A reset shows only on the last hop, and
nginx, whose default is HTTP/1.0, turned it into a normal end. A trailer line was rejected, since every NDJSON client would
have to skip it. The end byte of `Waybill-Progress` exists already, so HTTP/1.0 now needs that header.

## A cursor without a token

A cursor of cluster version 1 or 2 names no cluster. In a restored one, its position could be before events that the first
page had returned. No serving cluster issues such a cursor any more, so all of them are refused.

## A restore with other zone rules

A row does not show whether its time was local. If the backup and the cluster give one local time two offsets, a row that
differs from a stored one by that hour is its copy or another event. The earlier fix looked each shifted row up, and omitted it
unless the backup had both. Testers then found three wrong results: an hourly series gained an event, a backup with both
offsets duplicated one, and a cluster's own backup reported a stored event as omitted. No further rule can decide it.

The restore now compares the two records before its first insert, and fails with the periods. Only the operator knows whether
events were resent, so `--allow-other-tzdata` proceeds. A conflict counts only if the backup would add it, so a cluster's own backups
always restore. The addition is a compare-and-swap on the record's version; a check after it was rejected, since the
next attempt would find the periods present and proceed.

## Local times beyond 2,048 periods

The record is part of the topology, which has 640 KiB, and release 3 dropped the most distant periods without a word.

| option (reasoned, not measured) | verdict |
|---|---|
| A higher limit | A period takes about 45 bytes, so 8,192 would fill over half of the topology. |
| A digest of a zone's rules over a span of years | Any change of the rules would refuse the whole span. |
| A key for each zone in the log | Unbounded, but needs its own checkpoints, deltas and recovery. |
| Differences of seconds, grouped by zone and offset | Kept. The unit test requires under 9 bytes a period. |

A record that is full all the same refuses the batch. The last quarter is only for times near the present, so that one bad
file cannot stop the live feeds.
