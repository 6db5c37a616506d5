# Reconnecting clients kept a starved cluster from answering

Found by an independent model tester.

- **Symptom.** Short of CPU time, a cluster acknowledged nothing. That needs no TLS, although handshakes add to it.
- **Cause.** Each timeout brought a new connection and the same request. Those alone used all the CPU time, and
  every request waited past its timeout.
- **Fix.** While clients abandon connections and the event loop lags, new connections wait unread, and the newest
  is admitted first. Running only the handshakes newest first changed nothing.
- **Cost.** In that state a new client, a health check included, may wait 5 s and be closed.
- **Result.** Two secured shards on one CPU, 25 s of `waybill bench`, one run each at the same time, on a host with
  a load average of 150. A cell is the acknowledged batches and the answered lookups.

  | case | before | after |
  |---|---|---|
  | Beside one busy loop; 521 and 31,250 offered | 44; 11,095 | 119; 30,599 |
  | No busy loop; 2,500 and 125,000 offered | 477; 115,697 | 905; 119,989 |
  | Beside three busy loops, in separate runs | 0; 247 | 0; 8,329 |

- **Open.** The servers of a local cluster share one session, so three busy loops leave all twelve a quarter of a
  CPU. etcd then misses its heartbeats, and even three batches a second all fail. No admission control helps there.
- **Tests.** `ConnectionThrottleTest`.
