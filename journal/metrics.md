# Metrics

## Problem

An on-call engineer needs each node's counters, the cluster's verdicts and the coordinators' state.
The write and lookup paths have no CPU time to spare with 144 nodes on one machine, the simulator runs
many nodes in one process, and coordinators have neither an HTTP server nor a check of API keys.

## Counting

prometheus-cpp's registry uses atomics and label maps. The counters here are members of the objects
that own the work, and only its text serializer is used, during a scrape. A response costs one more
clock reading and a search of 20 bounds; a commit costs five such searches. That was not measured
separately. Debian has the library only as a shared object. Preloading it into the previous binary
moved the CPU time of a start from 25.67 to 25.81 ms (medians of 300, alternating).

The event loop's delay needed no timer of its own: the clock already knows how late each timer runs.
A timer that is overdue when it is started would look late by the whole preceding idle period, so
only timers that have survived one turn of the loop count.

CPU time of a scrape of an idle node, in three rounds of 500:

| thread | µs |
|---|---|
| event loop: copying the counters, and HTTP | 131, 113, 132 |
| worker: `/proc`, and the text | 309, 424, 444 |

So the worker takes three quarters of the time off the event loop. A job outlives a client that
disconnects, so the first version let a client queue any number of them, in the lane that encodes
large writes. They are now limited to 16.

## The cluster's view

These options were compared by reasoning, and only the last was built.

| option | drawback |
|---|---|
| Every node exports the cluster's state | 144 copies, and 144 status requests to the coordinator in each interval. |
| Coordinators serve HTTP | Another port that needs TLS and keys. It also goes silent when all coordinators are down, which is when it matters; a node then asks the other nodes. |
| Discovery names one live node | When that node fails, the series end until the next discovery, which resets every pending alert at the moment of a fault. |
| **Discovery names one node in each of three racks** | Three copies, which rules join with `max`. |

Coordinators answer an RPC, and the node adds their name as a label. The shard verdicts are read from
the document of `waybill status`, so the two cannot disagree.

etcd 3.4's status call has the database size but not the quota, which is only in its `/metrics`: 148 KB
and 6.3 ms of etcd's CPU time for each request. Nine requests to each member in each interval would
compete with appends, so a coordinator keeps the quota for a minute.

## At 48 x 3

`benchmarks/cluster/scraping.py --load-factor 0.02 --duration 17 --preload-seconds 1 --interval 3
--rounds 2`, on a machine with a load average of 60 to 80 from other builds. The latencies show only
that scrapes, at five times the usual rate, are lost in that noise. The full load was not measured.

| path | series | bytes | median ms | longest ms |
|---|---|---|---|---|
| `/metrics` | 396 | 31,900 | 2.9 | 18.8 |
| `/metrics/cluster` | 656 | 40,800 | 26 | 55 |

| run | ack p99 ms | lookup p99 ms | cores |
|---|---|---|---|
| without scrapes | 50.7, 85.0 | 4.1, 7.2 | 2.8, 2.8 |
| with scrapes | 47.6, 86.0 | 6.7, 6.2 | 2.8, 2.8 |

That is 59,000 series in all. A cluster scrape mostly waits for the append that proves the
coordinator current. With every coordinator paused it took 0.5 s, and with every etcd member paused
1.4 s, well within Prometheus's timeout of 10 s.

## What failed

The example configuration got 401 from every discovery request. Prometheus 2.42 did not default
`authorization.type` to `Bearer` in `http_sd_configs`. Only running the shipped file against a
secured cluster showed it.
