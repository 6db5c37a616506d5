# The permit of a rolling restart

**Problem.** `safe-to-stop` is a question, not a reservation. Two operators could each get a yes for two replicas of one
shard. The documented shell loop also waited for `healthy`, which is false while a replica seeds.

The permit has to work at the start of an upgrade and at the end of a rollback, when every process runs release 3.

| option | result |
|---|---|
| A record in the coordinators' log | Release 3 would misread it, so it would exist only after the finalize. |
| A lease in the appender's memory | It does not cover the coordinators' own restarts, or release 3. |
| A key in etcd | Chosen. No release reads it. The command must reach etcd, with the administrator's certificate. |

An etcd lease would delete the key with its holder, and with it the batch that may still be down. So the holder rewrites
the record once a second, and another run takes it over after it has seen no change for 10 s on its own clock. That run
restarts the recorded batch first, so a command of the killed run that is still in flight touches no other process.

A holder that is paused between its last write and the start of its command could restart its batch late. Since 4.1 a
supervising shell checks the permit's expiry; see [the bug](bugs/roll-outlives-its-permit.md).

**Resuming.** `ssh HOST systemctl restart` is the same text for an upgrade and for its rollback, so the list of finished
processes is valid only if the next restarted process registers with the recorded release. Otherwise it is dropped. Two
builds with one version string are not distinguished; `local upgrade` compares the executable files instead.

**At full size.** `benchmarks/cluster/upgrade_roll.py` at commit 9466463e: 48 x 3 on one machine of 32 cores, 500,000 events and 30,000 lookups a
second, the default batch of nine, and a replica that seeds throughout. One run; each roll took 79 s, of which the load covered 73. No request
failed and no lookup was wrong. The export was not compared. Acknowledgements, in ms:

| phase | p99 | worst 10 s p99 | longest wait |
|---|---|---|---|
| steady, release 3 | 74 | 94 | 126 |
| upgrade | 219 | **324** | **435** |
| rollback | 114 | 156 | 231 |

The goals are twice the steady p99, and 250. The upgrade misses both. Its peaks are in the node batches, and are highest in the first ones, which stop
release 3's writers on a machine that all nodes share. It was not run on separate machines.
