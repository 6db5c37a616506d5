# Work that every node of a host does at once

## Problem

`waybill verify` and a query both start on all shards together. Each node limits its own share, which
is enough when it has a machine to itself. With 144 nodes on one host, the limits add up to far more
than the host has.

- A verification read at a quarter duty on each node, so 36 reads were always in the disk's queue. In
  three runs of `maintenance.py`, the longest acknowledgement took 240, 194 and 997 ms.
- Four dashboards ran up to 64 scan threads. The mean one-second lookup p99 rose 2.7, 3.1 and 2.3 times.

## Choice

A node counts the nodes that advertise its host. Above twelve, and only while writes arrive:

- The verifications share 300 MiB/s. Each read follows a random delay, since all nodes would otherwise
  reach their large parts together.
- A query asks two shards at a time instead of 16. Its median time rose from about 300 to 900 ms.

With that, the mean one-second lookup p99 rose 1.0, 2.1 and 1.3 times in three runs, and its median 0.9,
1.8 and 1.6 times. The last queries of a busy period end up to two seconds into the quiet one, which
flatters the mean. These runs were on another machine than those above.

The verification had one run, with a worst 10 s p99 of 199 ms against a steady 108, and a longest wait
of 259 ms. That wait came 20 s into the verification, and its cause was not traced.

## Settings instead of detection

The product should not recognize a test layout, so the count of nodes is gone. `local up` passes `busy_query_shards` and a
lower `verify_mib_per_second` instead. The rate now also applies without writes, and every verification starts each read
at a random time within its share of the rate. These were not measured again.

## Not kept

- **`SCHED_IDLE` for the query threads.** An event loop would preempt them at once. In two runs, the
  dashboards had not finished their last queries ten seconds after they were stopped.
- **One shard at a time.** The queries took twice as long again, and in two of three runs they ran past
  the end of the load. The third had a ratio of 1.4.
- **The transfer pacer for verification** (reasoned). Its floor of 16 MiB/s is 2.3 GB/s for 144 nodes.
- **Lower limits for everybody** (reasoned) would slow down clusters that have a machine for each node.

A node that gets no writes itself still asks 16 shards, even if the host is busy.

## A wrong guess

Node replacements also raised the p99, and I suspected the writer's handover. The logs showed a
takeover 28 to 76 ms after the mark, and slow commits on unrelated shards. The steady phase had been too
short to contain a wave of tier merges, which the later phases did contain.
