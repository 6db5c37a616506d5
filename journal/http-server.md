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
