# Logging

## Problem

Each log call formatted free text and wrote it to standard error on the event loop, through spdlog.
A collector could not select lines by shard or part, and two faults were reproduced by sending a node
5,000 connections with an invalid RPC frame, each of which logs one warning:

| standard error | before | now |
|---|---|---|
| a pipe that nobody reads | the node stopped answering at connection 590 | all 5,000 answered |
| a file | 550,280 bytes, growing with each connection | 33,618 bytes, then one line a second |

The writer thread alone gives the first row, and the rate limit alone the second.

## Options

These were judged from spdlog 1.10's interface and not built.

- **spdlog's asynchronous logger, with a JSON pattern.** It has no fields, and a pattern does not
  escape the message, so the formatting would be ours anyway. Its flush only queues a request, and
  its shutdown joins the thread without a timeout. A fatal error must get its last line out and still
  exit if the pipe is blocked, so neither fits.
- **Non-blocking writes on the event loop.** No thread, but `O_NONBLOCK` changes the descriptor for
  every process that shares it, and does nothing for a file on a stalled disk.
- **Chosen: a queue of 1 MiB and one thread.** The cost is that SIGKILL loses the queued lines.

A message must be a string literal, which a `consteval` constructor enforces. That makes it a stable
event name, a bounded key for the rate limit, and keeps users' text in the escaped fields. The
simulator keeps spdlog for its own free-form trace.

## Rotation

etcd 3.4 cannot rotate or reopen its log, and the launcher has become etcd by then. A relay process
on a pipe would make etcd depend on it. Copying and truncating a file that is open with `O_APPEND`
needs nothing from the writer, so each server does that for its own log and every coordinator for
the etcd logs, under `flock`. A line that etcd writes between the last read and the truncation is lost.

A wrong guess: I expected etcd to log gigabytes a day while a member is down, given heartbeats of
10 ms. The two others wrote 314 and 166 bytes a second, about 27 MB a day at most.

## What the conversion did to tests

Two tests would have kept passing while checking less. One waited for `"level"` as the first line
of etcd itself, which the launcher's lines now have too. The other looked for a node's name in its
halt message, and the name is now in every line as `process`. They check `"caller"` and the `error`
field instead.
