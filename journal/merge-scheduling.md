# When merges run

## Problem

The first 48 x 3 runs carried the whole load (500,000 events/s and 30,000 lookups/s), but with an
acknowledgement p99 of about 400 ms. The longest wait of each second showed two patterns: a spike of
300 to 800 ms every 8 to 9 seconds, and spikes in seconds 1 and 3 of a new cluster.

Eight to nine seconds is the period of the first tier merge: eight one-second insert merges. Every
shard starts at the same moment and fills at the same rate, so all 48 ran that merge together. That
would happen in production too, on whatever the shards share: the coordinator and the network.

## Options

Each variant ran three times for 26 s on a new 48 x 3 cluster with no preload, alternately, on an
otherwise idle 32-core machine, under an independent load driver. The p99 of so short a run is set
by the start-up spikes, so the table has the median and the longest wait after second 5. No run had
a wrong answer or a failed request.

| variant | ack p50, ms | longest wait after second 5, ms |
|---|---|---|
| unchanged | 74, 52, 41 | 399, 522, 516 |
| insert merge delay drawn from 0.6 to 1.4 s for each process | 88, 65, 39 | 200, 198, 100 |
| all processes in one session | 39, 41, 30 | 393, 819, 397 |
| mimalloc | 60, 54, 35 | 444, 512, 452 |
| spread delay and one session | 42, 41, 34 | 127, 121, 126 |
| all three | 45, 39, 35 | 130, 134, 138 |

The host was busier during the first round (its virtual CPUs waited up to 117 s in all, against
2.5 s in the last), which explains the falling medians along each row.

## Choice

The spread delay is in. The factor comes from the shard id instead of a random draw, so that it
survives a change of merger and 48 shards cover the range evenly. It spreads every tier, because a
tier merge waits for a count of insert merges.

Not adopted:

- **mimalloc.** `malloc` and `free` were about 4% of the profile, so I expected a gain. None showed.

## One session

`local up` gave each process a session of its own. With the kernel's automatic scheduling groups, a
merge thread's low priority then counts only against its own process, not against the event loops of
the other 143. One session lowered the median in all three rounds above, but that variant left the
servers in the user's terminal session, so it was not adopted at first.

A process can only inherit a session, so some ancestor of all the servers has to call `setsid`. Two
designs were considered, and neither was timed again:

- **A launcher process that forks the servers.** `local up` starts its processes in two batches, so
  the launcher would need a request protocol. `demo` would also need it to stay alive, because its
  servers die with their parent.
- **The whole command continues in a child that leads a new session.** The original process only
  forwards signals and repeats the exit status. This is `ContinueInNewSession`, and it is in.

The servers also stay in one process group. With a group each, the command's exit would orphan those
groups, and the kernel would send SIGHUP to a server that happened to be paused. A process that a
later command starts, such as a restarted node, is in that command's session.

## Open

The spikes in seconds 1 and 3 remain (400 to 650 ms, and 320 to 620 ms). These are guesses, not
measurements: in second 1 the nodes open 20,000 connections and grow their descriptor tables; in
second 3 all 144 fill their first segment and zero a spare, 576 MB in all. Zero-filling has since been
paced ([disk-traffic.md](disk-traffic.md)), and a busy shard merges less often
([merge-fan-in.md](merge-fan-in.md)).
