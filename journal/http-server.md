# The HTTP server

## Problem

The server has to run in the simulator, answer 30,000 lookups a second cheaply, and keep a node under
256 MB although one request may have 64 MiB. The choices below are reasoned; no alternative was built.

## Choices

- **Beast's `basic_parser` on the `Network` interface.** Beast's sockets would bypass the simulator,
  and its `request` type allocates for each header. The parser's callbacks keep only the few headers
  that matter, in strings that the connection reuses. In Boost 1.81, `header_limit` applies to each
  call and not to chunk headers or trailers, so the server counts those bytes itself.
- **A body is reserved in full from `Content-Length`.** If bytes were charged as they arrive, several
  large uploads could each get halfway and all fail. The cost is that a slow client holds its whole
  reservation, so uploads have a minimum rate as well as a stall timeout.
- **A refusal lingers.** Closing a socket with unread input resets it, and a client that is still
  sending then sees a broken pipe instead of the 413 or 429.
- **One timer per connection,** renewed only when it fires, instead of one per request.
- **Export cursors carry the shipment id.** Hash, time and tie breaker are not enough: row order puts
  the id before the time, so two ids with one hash would lose or repeat events.

## Measurements

One run on a local cluster of 2 x 3 nodes, on a machine with a load average of 55. A batch of 190,000
events (63 MB) was acknowledged in 0.63 s, and the gateway, also a replica, peaked at 109 MB RSS. A
client that sent all of a 70 MiB body before reading got its 413 after 0.12 s.

## Memory that connections hold

A review found that the budgets covered request bodies and large responses, but not what each of
4,096 connections could hold beside them: one 256 KiB read of pipelined input, 128 KiB of small
unread responses, and 16 KiB in each reused header string. None of that needs an API key. Pipelined
input now has a budget, responses count from 8 KiB, and large header strings are freed. Input beyond
the budget has already been read, so it is dropped and the next request gets a 429. Peak RSS of one
node, one run each:

| about 4,000 connections that | before | after |
|---|---|---|
| pipeline requests for a 7 KB file of `/ui` and never read | 1,005 MiB | 53 MiB |
| send five requests, each with another 15 KiB header | 352 MiB | below the test's limit of 256 MiB |
