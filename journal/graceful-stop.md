# Graceful stop

## Problem

SIGTERM ended a node like a crash. Its own clients lost their requests in flight, and a writer's
part of unknown outcome could end in quarantine, so routine restarts left entries for an operator.

## Design (reasoning)

The gateway calls local replicas by RPC, so HTTP drains before RPC, and the replicas stop last. An
idle keep-alive connection stays open for 250 ms, because its client may already have sent a request;
every response in that time says `Connection: close`. HTTP/1.1 cannot close that race entirely.

## Measurements

**Simulated**, 200 seeds with 6 stops of the writer each, three clients that write without a pause
through another node. The figure is the longest write of each stop. The longest write of the 300 ms
before a stop has a median of 27 ms and a maximum of 46 ms.

| stop | median, ms | p99, ms | maximum, ms | seeds with a quarantine entry |
|---|---|---|---|---|
| crash | 30 | 54 | 74 | 118 |
| graceful, first version | 31 | 339 | 373 | 1 |
| and the journal is rewritten | 31 | 344 | 382 | 0 |
| and a leaving peer is not awaited | 31 | 60 | 65 | 0 |

- I expected the handover to be faster than a crash. It is not: a closed connection is noticed at
  once, and both need the same takeover. The gain is the empty quarantine, and the node's own clients.
- The first version stalled writes for 300 ms or more in 7% of the stops. A draining node refuses
  heartbeats but still sends its own, which looks like a peer that is reconnecting, and a takeover
  waits 300 ms for such a peer. Real runs hid it, because their next write came within the 250 ms of
  the HTTP drain; the simulated node has no HTTP server.
- The first quarantine entry appeared in a real run. The handover moved the merger role, a merge lost
  its inputs, and the stopping node exited before it had unlinked its copy of the output. Flushing
  the journal's edits does not record such a part; a rewrite does. The rewrite is also synced: with
  a power loss right after the stop, 5 of 30 seeds had quarantined 12 to 88 parts, and now none of 200.

**Real processes**, `benchmarks/cluster/graceful_stop.py --duration 45`, before those two fixes, on a
32-core machine with a load average of 10 to 30 from other work. One run each, with 7 stops. The
figure is the highest one-second p99 of acknowledgements after each stop: median and maximum, in ms.

| signal | writer | appending coordinator |
|---|---|---|
| none | 15, 34 | 16, 29 |
| SIGTERM | 22, 80 | 25, 38 |
| SIGKILL | 18, 29 | 23, 25 |

No request was retried or failed, and a node's stop took 0.4 s. Three alternating runs at four times
the load said nothing about latency: with a load average up to 52 the run without any stop had a p99
of 28 to 3,047 ms. Their 12 stops of a writer left 1 quarantine entry with SIGTERM (the one above)
and 7 with SIGKILL.

A coordinator still exits at once. Its callers repeat their idempotent requests at the next one, which
costs about one commit interval, and a handover would need the same catch-up and guarded append.
