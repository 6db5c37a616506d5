# A starved cluster acknowledges nothing (open)

Found by an independent model tester.

- **Symptom.** Short of CPU time, a cluster acknowledges almost nothing until it gets more. That needs no TLS.
- **Causes.** Each timeout brings a new connection and the same request, which use up the nodes' CPU time. And
  the servers of a local cluster share one session, so three busy loops leave all twelve a quarter of a CPU. etcd
  then misses its heartbeats, and even three batches a second all fail, which no admission control changes.
- **Tried: handshakes newest first.** No batch was acknowledged, as before.
- **Tried and removed: a connection throttle.** While clients abandoned connections and the event loop lagged,
  new connections waited unread, and the newest was admitted first. It helped lookups, but writes not reliably.
  A tester also showed that it never ended on a node that lagged but could serve everyone; a second form let the
  admissions grow despite the lag. Two secured shards on one CPU, 25 s of `waybill bench`, on a host with a load
  average of 80 to 150. Each entry is one run's acknowledged batches / answered lookups.

  | case | without | first form | second form |
  |---|---|---|---|
  | One busy loop; 521 / 31,250 offered | 44 / 11,095 | 119 / 30,599, 52 / 29,716 | 19 / 27,340 |
  | No busy loop; 2,500 / 125,000 offered | 477 / 115,697, 503 / 125,000 | 905 / 119,989 | 568 / 118,628 |
  | Three busy loops | 0 / 247 | 0 / 8,329 | |

- **Lead.** Beside one busy loop, etcd took 170 to 190 ms of the cluster's 480 ms of CPU time a second.
- **Test.** `test_starved_cluster_acknowledges_a_light_load`, which is expected to fail.
