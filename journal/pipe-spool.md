# A spool file that survives a SIGKILL of `ingest`

## Problem

`waybill ingest` [saves](verified-input.md) the unconfirmed input of a pipe when it exits. Until then that input was
in memory or in an unlinked file, so SIGKILL lost it: the pending batches, the reader's text, and all withheld bytes.

## What `splice` guarantees

`iter_file_splice_write` in Linux's `fs/splice.c` writes the pipe's buffers to the file, and then releases only as
many bytes as the write has returned. Both steps are in one system call, under the pipe's lock.

| experiment, on ext4 | result |
|---|---|
| Kill a copying process within 100 µs of the last write, 300 times, and compare the file and the pipe's rest with the input | `read` and `write`: 57 differ. `splice`: none does. |
| 10,000 bytes into a file with a size limit of 6,000 | 6,000 move, the next call gives `EFBIG`, and 4,000 stay in the pipe. |
| From a Unix socket or a terminal to a file | `EINVAL`: one side must be a pipe. |

## Design

`InputSpool` splices the pipe into a named file, and the reader gets its bytes only from there. The file always is
a valid start of an input, so recovery needs no format and no decoder: `ingest` reads a file with that name as a pipe.

To release confirmed bytes, `BatchReader` takes a checkpoint every 4 MiB. It is a raw offset at the end of a gzip member
or zstd frame, and a prefix that can replace the bytes before it: the CSV header or `[`, and the decoded text from the current
record on, encoded again in the input's character set and compression. Once the batches up to that record are confirmed, the
prefix and the later bytes go to a new file, which is renamed over the old one. That happens only if it frees four times
what it copies.

At first a checkpoint needed a record that ends in the last decoded chunk of a member, so members that ended in 128 KiB of
blank lines were never released. The reader now carries the last record until the member ends, since JSON needs it to
select the format and to precede a comma. Empty members, which I had also suspected, did not reproduce the growth.

The files that the command saves at its exit remain. Users correct an invalid event in them, which a raw, perhaps compressed
spool with confirmed events does not allow, and they are the last resort if no directory is writable.

## Options

| option | why not |
|---|---|
| Punch holes, and keep a checkpoint in a header | My first design, which I gave up as too large. It needs a raw offset for each record, through decompression and UTF-16, and a new file format. Encoding a prefix needs neither. |
| Read the spool as a plain file | A CSV that ends in `Bo` instead of `Bonn` was sent with exit code 0. A kill usually truncates the last row. |
| No checkpoints | An endless feed fills the disk. |
| Write each batch to a file before sending it | It misses the withheld bytes and the partial record, and has the gap of `read` and `write`. |
| `tee`, and consume only what is confirmed | The pipe's buffer then bounds all input in flight, and cannot hold a gzip member. |
| A second process that saves the input | systemd kills the whole control group. |

## Measurements

3 million events of NDJSON (446 MiB) from `cat` into a mock server, alternately, on ext4, at a load average of 27 to 43 on 32 cores:

| version | wall time | CPU time | largest spool |
|---|---|---|---|
| Without a spool file, 7 runs | 1.9 to 2.6 s | 1.6 to 2.3 s | |
| A checkpoint every 4 MiB, 7 runs | 2.6 to 4.5 s | 2.5 to 2.9 s | 14 MiB |
| Every 32 MiB, 3 runs | 2.4 to 3.3 s | 2.2 to 2.8 s | 34 MiB |

The median pair takes 40% longer. A separate program with only `splice`, `pread` and hole punching had predicted 0.2 s, not 0.9 s.
The longer interval recovers little of that, and the rest was not profiled. Files are not spooled.

In 20 kills at random times of that feed, 18 of them after a release, the server and the spool together had every consumed event.

## Sockets, terminals and crashes

A socket or terminal is read into a shared mapping of the file's end, which also consumes and stores in one system call.
`MSG_PEEK` does not work on a terminal, and a second pipe for `splice` dies with the process.

The file is synced 10 ms after a read at the latest, and before each batch is sent. A sync after every read would limit a pipe to
64 KiB for each sync. One million events (138 MiB) into a mock server, alternately, on a busy machine: 0.87, 0.86 and 1.19 s without
syncs, and 1.04, 1.12 and 2.15 s with them.

## Limits

- The pipe's own buffer is lost with its last descriptor, although the producer's writes have succeeded.
- A kill just before a read from a socket or terminal leaves NUL bytes at the end of the file, which `ingest` reports.
- A crash of the host loses what no sync has covered. A write to a pipe succeeds before any reader runs, so that is never nothing.
- Released rows no longer show a decimal comma, and the end of a spool counts as the end of the input.
- A kill during a release can leave a hidden `.waybill-spool-*`, which is a partial copy.
