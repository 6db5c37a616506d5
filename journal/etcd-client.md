# The etcd client

Every commit waits for one etcd transaction, so an etcd election stalls the whole cluster. The
client should add as little as possible to the election itself.

The figures come from a loop of `EtcdLog::Append` calls against three etcd 3.4.23 members on
loopback (heartbeat 25 ms, election timeout 250 ms, pre-vote, `GOMAXPROCS=2`). Other builds kept the
32 vCPUs at a load average of 50 to 70, so they are noisy.

## Hedging instead of short deadlines

A proposal that a follower forwards to a dead leader gets no answer for seconds. A short deadline
would notice that, but would also cancel every write while etcd is merely slow. The client instead
keeps the first attempt and sends the same transaction to the next member every 50 ms. The guard
lets at most one copy apply. Short deadlines alone were not built.

| fault | trials | longest append |
|---|---|---|
| leader killed | 10 | 279 to 434 ms |
| leader paused | 10 | 254 to 407 ms |
| follower killed | 4 | 9 to 20 ms |
| follower paused | 4 | 10 to 11 ms |
| the member restarts or resumes | 28 | 10 to 53 ms; once 175 ms |

No append returned an error. The client was using the leader when each fault began.

A copy that fails the guard may be answered before the copy that applied. The record's value
therefore starts with a random append id, which the failure branch reads back. With that comparison
removed, `EtcdLogTest.RecognizesItsOwnWriteAmongHedgedAttempts` fails.

## Leader or co-located member

2 KiB records, alternating runs of 2 s:

| member | median, ms | p99, ms |
|---|---|---|
| leader | 2.64, 2.46, 3.10, 3.51 | 13.3, 12.7, 13.8, 18.2 |
| follower | 3.39, 3.74, 3.19, 3.50 | 13.3, 16.4, 15.3, 14.7 |

The leader's median was clearly lower in two pairs and equal in two; the p99 shows no difference.
The appender prefers the leader, which costs one status request a second.

## Compaction

The appender compacts once a second, to the revision of 30 s earlier. With 4 KiB records and 4,000
of them retained, the database file grew by 15 s intervals to 24, 52, 75, 84, 89, 105, 119, 124, 126
and 126 MB; the second rise follows the append rate, which went from 200 to 400 a second. The p99
was 16 to 17 ms in the two intervals before compaction began and 7 to 17 ms afterwards. One append
took 317 ms, and its cause was not found.

## Threads

The event loop starts each gRPC call itself, and one worker waits on the completion queue. A
synchronous call on a worker would put a second thread switch on the critical path (not measured).

**A wrong guess.** Most new clusters took 2.1 s to answer, which looked like gRPC's 2 s connect
timeout with no thread polling. The worker now polls between calls too, which gRPC does need in
order to finish a reconnection, but the delay stayed. etcd's logs showed that it is etcd's own: in
those starts, the first election came 2.1 s after the processes began.
