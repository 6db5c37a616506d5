# A spool file that survives a SIGKILL of `ingest`

**This design is not built.** The system calls were measured in separate programs. The rest is from reading the code.

## Problem

`waybill ingest` [saves](verified-input.md) the unconfirmed input of a pipe when it exits. Until then that input is
in memory or in an unlinked file, so SIGKILL loses it: the pending batches, the reader's text, and all withheld bytes.

## What `splice` guarantees

`iter_file_splice_write` in Linux's `fs/splice.c` writes the pipe's buffers to the file, and then releases only as
many bytes as the write has returned. Both steps are in one system call, under the pipe's lock.

| experiment, on ext4 | result |
|---|---|
| Kill a copying process within 100 µs of the last write, 300 times, and compare the file and the pipe's rest with the input | `read` and `write`: 57 differ. `splice`: none does. |
| 10,000 bytes into a file with a size limit of 6,000 | 6,000 move, the next call gives `EFBIG`, and 4,000 stay in the pipe. |
| From a Unix socket or a terminal to a file | `EINVAL`: one side must be a pipe. |

The cost, for 446 MiB of NDJSON from `cat`, alternately, three runs each, at a load average of 168 on 32 cores:

| consumer | wall time | CPU time |
|---|---|---|
| `read` alone | 0.24 to 0.29 s | 0.08 to 0.10 s |
| `splice`, `pread`, and a punched hole after every 8 MiB | 0.47 to 0.61 s | 0.29 to 0.35 s |
| `waybill ingest -` without a spool, into a mock server | 2.3 to 3.0 s | 1.6 to 2.1 s |

So a spool would add about 0.2 s, or 10 to 15% of the command's CPU time. Against a slower cluster, more of the pages
would reach the disk before their release; that was not measured.

## Design

1. `StreamSource` creates `waybill-spool-*` before its first read, with mode 0600 and an `flock`, in `--unsent-dir`
   or else the temporary directory, and prints the path if it is the latter. `ReadAhead` is `splice` and `pread`, and
   `TakeBytes` is `pread`. `InputSpool` goes.
2. The file's header has a checkpoint: a raw offset at which a decoder can start, the number of decompressed bytes to
   skip from there, the character set, the state of the JSON splitter, the line number, the CSV header and the flags
   of the command. It has two checksummed slots, which are written alternately.
3. Each `InputBatch` has the checkpoint of its first record. When the oldest pending batch is confirmed and its
   rejected events are saved, the command writes the next checkpoint, and only then punches a hole before it. A kill in
   between costs a resend, which is harmless.
4. Success unlinks the file. An error or a signal appends the result of `CloseStream`, syncs the file and names it.
   `SaveBatch`, `SaveRemainder`, `TakeUnparsedText` and `TakeUnverifiedBytes` leave the exit path.
5. `waybill ingest SPOOL` recognizes the header, refuses a locked file, and applies a pipe's rules to the end.

## Obstacles

- **No record has an offset in the raw input.** `RecordReader` gives lines, after decompression and the conversion of
  UTF-16. Checkpoints need a mapping through `Decompressor`, `InputDecoder` and `RecordSplitter`, which the nodes
  use too. A gzip member may end within a record or a character, hence the bytes to skip.
- **The rest of a stream is no valid input.** It lacks the CSV header, the `[` or the byte order mark, and a hole reads
  as NUL bytes, which `ingest` refuses. So the spool is a new file format, with a decoder and a fuzz target.
- **A kill usually truncates the last row.** As a plain file, a CSV that ends in `Bo` instead of `Bonn` was sent with exit
  code 0; through a pipe it was refused. The end of a spool also decides no decimal mark.
- **Users edit today's files.** After an invalid event they correct `waybill-unsent-*`. A spool cannot be edited, so a
  command must convert it to text, and most of `UnsentInputWriter` moves there instead of going.
- **Some inputs cannot be spooled.** A socket or a terminal needs `read` and `write`, with a gap between them. Without a
  writable directory, or with a full one, a pipe works today; it would have to fail, or keep the present mechanism.
- **A hole frees blocks, but not offsets.** An endless feed reaches `RLIMIT_FSIZE` or the file system's largest size, and
  not every file system has holes. Starting a new file every 64 MiB solves both, but makes the spool a directory.

## Options

| option | why not |
|---|---|
| A raw spool without checkpoints, unlinked at the end | An endless feed fills the disk. |
| Checkpoints only for uncompressed UTF-8 | Compressed feeds still lose input, and two mechanisms remain. |
| Write each batch to a file before sending it | It misses the withheld bytes and the partial record, and has the gap of `read` and `write`. |
| `tee`, and consume only what is confirmed | The pipe's buffer then bounds all input in flight, and cannot hold a gzip member. |
| A second process that saves the input | systemd kills the whole control group. |

## Limits of any spool

The pipe's own buffer, 64 KiB by default, is lost with its last descriptor, although the producer's writes have
succeeded. A crash of the host loses the pages that are not synced.
