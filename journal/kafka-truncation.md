# A Kafka offset does not identify a record

## Problem

If Kafka loses the end of a log and writes past the consumer's offset before its next fetch, that fetch succeeds. The records between
the truncation and the offset are skipped. The consumer may be stopped meanwhile, or running: librdkafka reconnects unnoticed.

## Options

Only the last was built.

| option | outcome |
|---|---|
| Leader epochs (KIP-320) | They need librdkafka 2.1, and the package depends on Debian 12's 2.0.2. A private copy would need its own security updates. No broker was available to test it. |
| A digest of the last record in the commit's metadata, checked at an assignment | It covers a restart, but not a running consumer. |
| Check that record again at each commit, or the last record of each batch | The truncation and the old end can both lie between two checked records, and the library does not show where one fetch ends. |
| Seek back after each reconnection or change of the leader | No steady cost, but it misses a former leader that serves as a follower, and any proxy that keeps the connection. |
| A second consumer that follows the first | My first plan for a second read. Both wait at the same offset, and skip the same records. |
| **A second read that begins after the first** | Chosen. It needs no knowledge of how the log has changed. |

## The rule

Once a second, a consumer without a subscription reads each partition that has stored records, from the record before the committed offset.

- That record must have the digest in the commit's metadata, unless retention has deleted it. Otherwise nothing bounds the truncation, and the
  partition starts again at its earliest offset. An offset of an earlier release, or one that a tool has set, has no digest and is trusted.
- The offset then passes each record whose digest is among the stored ones. At any other record the group's member seeks back to it.

The committed offset is the only lasting state, so a rebalance, a failed commit and a kill need no handling. A wrong suspicion only repeats records, which
stores no event twice. The library's automatic commit is off, so the command chooses each commit's metadata and can lower an offset.

## Cost

- Twice the fetch traffic, a second connection to each broker, and 16 bytes for each uncommitted record.
- A rebalance no longer commits first, so the next owner repeats about a second of records.
- A second read that gets nothing for 3 s is abandoned, so that an unreachable partition does not block the others. With that constant, a tester's link of 50 Mbit/s
  never completed a fetch of a backlog, and nothing was committed. The timeout now doubles, up to 192 s, which then also delays the commits beside a dead leader.
- If compaction removes the record before the committed offset, the partition is sent again.
- With `auto.offset.reset=latest`, an offset that is out of range now leads to the earliest record, not past the unread ones.

One million events from the mock cluster into a mock server, three runs each, alternately. Both builds were at -O1, and the load average was above 100.

| | before | now |
|---|---|---|
| from the first request to the last | 1.4 to 1.9 s | 1.7 to 2.3 s |
| to the last commit | 1.8 to 2.9 s | 3.7 to 3.9 s |
| CPU time | 1.6 to 2.0 s | 2.4 to 3.5 s |
