# Routing

## Problem

A batch of 1,000 events makes 48 calls, so the router's cost for each call matters. A batch of 64 MiB
must not stall the event loop or double the memory in use, and one failed shard must not delay the
others.

## Decisions (reasoning; the alternatives were not built)

- **Rows are linked, not copied, by shard.** One string for each shard would cost 48 growing
  allocations for each batch and keep a second copy alive for retries. Instead each attempt gathers
  its piece into one reused request, which the RPC client serializes at once. A batch above 1 MiB is
  partitioned on a worker, and sending yields after each MiB.
- **The in-flight limit is for each shard.** A limit for the whole batch would bound the send queues
  more tightly, but shards without a quorum would occupy it for 800 ms and delay the healthy ones.
- **The retry window restarts on progress.** A fixed deadline would leave a large batch with no time
  to survive a failover near its end.
- **Overload is not retried.** For a write, another replica would forward to the same writer. A read
  tries each replica once, and then starts no further round.
- **Hedges are budgeted** at one in ten reads. When every replica is slow, unlimited hedging would
  double the load that made them slow.

## Topology changes (reasoning; the alternatives were not built)

- **A piece is filtered by hash range, not rebuilt.** After a split, the same linked rows are sent to
  each successor with a narrower range. Partitioning a copy would need a second index mapping for
  `unsaved`. The successors are written concurrently: every gateway meets a split once, so a second
  commit interval would reach the p99 of that window.
- **A misrouted write waits up to 5 ms for a topology before it tries the next replica**, which
  would mostly forward the rows to the same refusal. A read goes on at once, because it is small and
  the node may be the one that is behind.
- **Refreshes are paced** from 2 to 100 ms for one topology version. Otherwise a shard without a
  reachable replica would make every gateway ask the coordinator in every round of every request.
- **A successor inherits no writer hint.** The coordinator lists the predecessor's writer first, and
  its knowledge is newer than the gateway's.

## Measurement

One run: 4 x 3 processes on one 32-core machine with a load average near 60 from other work, 41,667
events and 2,500 lookups a second for 4 s, one storage node killed with SIGKILL after 2 s. No request
failed, the longest acknowledgement took 55 ms and the longest lookup 28 ms. A 6 s run without the
kill had 38 ms and 21 ms. The run did not record whether the killed node was its shard's writer.
