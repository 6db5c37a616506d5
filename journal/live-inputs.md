# Followed files, Kafka and mappings in `ingest`

## Problem

Each integration needed glue. `kcat | waybill ingest -` lost 2,785 of 30,000 events across an outage, because kcat commits
what the pipe has accepted. `tail -F` resends its file at each restart, and joins a partial line with the next file's first.

## One interface

`BatchStream` gives batches, and is told which are stored or durably saved. A pipe then shortens its spool, a followed
file writes its checkpoint, and Kafka stores offsets. Retries, the order of ties and rejects are shared.

I first planned Kafka as an `InputSource`, a stream of bytes. That loses the records' boundaries: one unbalanced quote
would end the input, and block its partition. A followed file is an `InputSource` for each of its files.

## Finding a position after a rotation

| option | why not |
|---|---|
| Inode and offset | `copytruncate` keeps the inode, compression changes it, and ext4 reuses it at once. |
| A truncation shows as a smaller size | A busy file has grown past the offset by the next poll. |
| Rotated files newer than a recorded time | Two rotations share a tick, and a compressor's copy of the last file would be read again. |
| **Hashes of the first 64 KiB and the last 1 KiB before the offset** | Chosen. A position states that a prefix is stored, so it holds for any file with that prefix. |

Since 4.1 a position has a checksum of all text; see [followed-file-identity.md](followed-file-identity.md).

One scan then covers renames, copies, compression and a stop of any length. When in doubt it reads a file from its start,
which stores nothing twice. A file that is compressed before its end was read is therefore sent again in full.

My wrong guesses, which the tests found:

- Skipping a compressed file until it had been unchanged for a second let the live file overtake it, which reordered ties.
- A reader waits for four bytes to recognize compression, so a last fragment `S1` after a resume was never seen, and the
  position passed it. A resumed source now starts with four spaces.

## Malformed lines

An error that ends a file's parsing stopped `--follow` at every restart, and a growing file cannot be corrected. The command now
rejects the record's first line, or takes it as the new header, and starts a reader that skips through that line. Counting lines
also works in a compressed file, where an offset does not. Recovering within `RecordReader` was the other option, but the scan
for decimal marks has a reader of its own, which would have stayed inside the quote. The command still stops if the columns of
the later rows are unknown: after a header that does not parse, or a line that ends in a backslash that may escape its line end. Both are
ambiguous input, and the message names the remedy. The second also stopped a command that had `--no-backslash-escapes`, which was a bug.

## A blocked output

A signal only set a flag, so a full pipe on standard error kept the input from being saved. Writes now poll first, take
`PIPE_BUF` bytes at most, and fail after a second once the flag is set. `O_NONBLOCK` would change the descriptor for the
other processes that share it.

## Kafka

Until 4.1, librdkafka committed the stored offsets itself; [kafka-truncation.md](kafka-truncation.md) has what replaced that. There
is no rebalance callback. An unknown consumer error stops the command, since the library may skip records after one.

One million events (138 MiB) from the mock cluster into a mock server, first to last request, three runs each, alternately,
at a load average near 50 on 32 cores:

| version | wall time | the same file |
|---|---|---|
| The library's queue of 100,000 records | 3.1 to 5.0 s | 0.51 to 0.64 s |
| A larger queue | 0.76 to 1.1 s | the same runs |
| And the next poll overlaps the tie keys of the last batch | 0.51 to 0.66 s | 0.50 to 0.65 s |

The first row used 1 s of CPU time: version 2.0.2 fetches nothing for a second once its queue is full. The queue now holds up
to a million records or 256 MiB. `--follow` took 0.59 to 0.74 s, and a mapping of all six fields 1.6 to 1.9 s.

Into a real cluster of four shards on a quiet machine (`kafka_ingest.py`, commit 8b5e1c2a), a file gave 1.27, 1.17 and 1.16 million events
a second, and the mock cluster 1.03, 1.18 and 1.46 million. Each run takes about a second.

## Mappings

They run in the command, so the nodes have no new state, and `--dry-run` needs no cluster. A mapped batch keeps its payloads,
because a saved file must work with the same flags. `strptime` has no fractions and accepts short fields, and a misread time is
permanent, so `TimeFormat` is strict. It leaves zones to the node, which checks its tzdata against the cluster's.
