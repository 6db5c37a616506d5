# `ingest` sends only verified input, and keeps what a pipe has not stored

## Problem

Model testers found about ten faults of `waybill ingest`, and each had got its own patch:

| fault | patch | what remained |
|---|---|---|
| Events before their checksum or decimal mark | Withhold a pipe for 100 ms or 64 MiB | A slower or longer pipe stored altered events. |
| A row joined from two versions of a file | Read the last 128 KiB again | A rotation skipped a whole file. |
| Unwritten ranges | Three rules for NUL bytes, by position and kind of input | Exit code 0 after 1% of a preallocated file; holes stored in cells. |
| An outage of over 30 s | None | Behind a Kafka consumer, 2,785 of 30,000 events were gone. |

The common cause: the command acted on bytes before it knew what they were, and assumed that every input can be read again.

## Design

An `InputSource` gives each byte twice. `InputVerifier` reads ahead for checksums and decimal marks, and `BatchReader`
takes only what that has confirmed. A file's source compares `fstat` with the start of the command after every read. A stream's
source has a spool, and can be closed. A batch stays in a list until the cluster confirms it, so at the exit the list,
the reader's text and the spool are all that is not stored. `UnsentInputWriter` writes them out.

## Options

| question | options | choice and reason |
|---|---|---|
| Appends to a file | Allow them and compare a hash of the prefix; fail | Fail. The hash costs a pass for each change, and a comparison of only the last chunk proves nothing about earlier ones. `tail` serves live logs. |
| Which time | Modification time; change time | Change time, which `cp -p` cannot restore. It also fails after a harmless rename or `chmod`, which costs a rerun. |
| Rotation before a file's turn | Open every file at the start; compare with the start | Compare. It needs no descriptors, and also notices `copytruncate`. |
| A last row without a line end | Refuse it; a lease to find an open writer; wait until the file is a second old | Wait. The others refuse valid files. |
| The spool's contents | Text; raw bytes | Raw bytes, which are smaller, at the price of a second decompression. |
| One saved file or several | | Several. A truncated CSV row looks valid, so it must not be in the file that users ingest unchecked. |
| NUL bytes in NDJSON | Stop; reject the line | Reject the line, and exit with 1 at the end. A stop would block the manual's pipeline at every restart after a hole. |
| A stray quote in a live pipe | Fail early; a notice | A notice. The failure follows at the next quote, and saves the joined rows. |
| Backslashes | Guess the dialect; refuse possible escapes | Refuse, with a parameter for each reading. With commas only `\N`, since `\\host\temp` is valid RFC 4180. |
| Invisible characters in ids | A table; ICU; RE2 | RE2's Unicode classes. gRPC already links it, and only a non-ASCII first or last character reaches it. |

## What failed

- **Draining the pipe at the exit** was rejected by reasoning: each read lets a blocked producer write more. `tee(2)` copies the
  buffer without making room.
- **I assumed that the time between that copy and the close was negligible.** In 1 of 40 interrupted runs on a busy host, ten
  events were missing, and a unit test with a fast writer lost bytes in 191 of 200 rounds. Now a write end keeps the buffer alive after the
  close, and the copy repeats if it has grown: 0 of 6,000 rounds, and 0 of 80 runs.
- **The decimal scan released its rows when it hit unreadable input.** The user would repair the file, learn of the decimal comma, and
  store 1250 beside 1.25. Those rows now fail with that error.

## Cost

Against release 3, alternately, three runs each, into a mock server, at a load average of 70 to 90 on 32 cores. Wall times are
therefore noisy. The CPU time is the median, and memory the highest peak.

| input | release 3 | now |
|---|---|---|
| 100 events, any format, file or pipe | 0.03 to 0.08 s, 27 MiB | 0.04 to 0.08 s, 28 MiB |
| 300,000 events, any format, file or pipe | 0.24 to 0.58 s, 33 to 57 MiB | 0.23 to 0.59 s, 33 to 46 MiB |
| 3 million, NDJSON (460 MiB), file | 1.9 to 2.7 s, CPU 1.8 s, 37 MiB | 2.0 to 2.8 s, 1.9 s, 37 MiB |
| the same, pipe | 2.2 to 2.7 s, 1.7 s, 37 MiB | 2.5 to 2.9 s, 1.9 s, 37 MiB |
| 3 million, CSV (233 MiB), file | 2.4 to 2.7 s, 2.1 s, 35 MiB | 2.0 to 2.9 s, 2.2 s, 35 MiB |
| the same, pipe | 2.3 to 2.8 s, 2.0 s, 33 MiB | 2.2 to 2.6 s, 1.8 s, 34 MiB |
| the same with `1.125` in each row, pipe | 3.3 to 3.7 s, 2.9 s, 97 MiB | 3.7 to 3.9 s, 3.1 s, 42 MiB |
| one gzip member of the NDJSON (58 MiB), file | 3.0 to 3.3 s, 2.3 s, 37 MiB | 2.8 to 3.1 s, 2.3 s, 37 MiB |
| the same, pipe | 2.5 to 3.3 s, 2.1 s, 97 MiB | 3.1 to 3.8 s, 2.4 s, 47 MiB |

A withheld pipe needs temporary space of its own size. A live CSV feed with weights such as `1.125` waits until its decimal mark is stated.

## Limits

- A CSV file that was truncated in its last cell and no longer changes equals a complete one.
- A producer such as `tail -F` can join two versions of a file before the pipe, where nothing shows it.
- SIGKILL loses the pipe's kernel buffer. A [spool file](pipe-spool.md) keeps what was consumed.
