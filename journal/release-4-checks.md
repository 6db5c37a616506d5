# Independent checks of release 4

An independent model tester, who wrote no product code, listed the [promises](../docs/guarantees.md) and checked them on real processes
after each change of the write path. The 32-core machine had a load average of 50 to 160, so the timings are only hints.

## How several features share one checker

| option | outcome |
|---|---|
| A checker for each feature | Not built. None would see another feature's effect. |
| **Send the recorded load through the features** | Chosen. Every event has a tenant and an indexed copy of its shipment id. Reads use a limited key, and scans use the index. Another client writes hidden events to the same shipments, so a leak is an `invented_event`. |

Beside that ran erasures, a feed consumer, a mirror, backups to S3, prunes, purges and `index drop` and `add`, on eight shards with relays. At the end
the mirror's export had to equal the source's, and the last backup had to restore every event that was acknowledged before it. Each write's
`inserted` had to be exact. `test_relay_faults.py` is the only part of these scripts in the suite.

## Before the last change

No run lost or doubled an event, or gave a wrong answer or count.

| check | size |
|---|---|
| Those features, under random faults | 6 runs of 60 to 120 s; 2 more beside operations |
| The same, with a writer paused, cut off or 100 ms slow, or the appender paused | 4 runs of 150 to 200 s. In the one with the cut, the S3 server failed, so no backup was checked. |
| A relay killed, paused, cut off or 100 ms slow: alone, during a split, and during a restart after a finalize | 40 faults. The longest write through another node took 0.19 to 0.41 s, and with a slow relay 0.37 to 0.59 s. |
| `upgrade roll` from release 3, back, again, and finalize, under load | 4 runs |
| A flood and a resent backlog on two or four CPUs, beside faults | 5 runs |
| 24 concurrent batches that share stored rows, new rows and ties, for the [combined duplicate check](duplicate-check.md) | 80 rounds, half of them beside release 3's followers |
| Two indexes on 3 million events, through an erasure, a crash and a split | 2 runs |
| [Part generations](part-generations.md): a deletion held at each request, a forced prune, two backups, and a replay of every removal | 68 points; also a forced prune at 55 points of a backup |
| Writers on disturbed machines hand over their roles. Each node had a loopback address of its own, since one host never moves a role. | 85 handovers, and no quarantined part |
| The simulator and the mixed simulator, on new seeds | 1,500 and 400 |

## Findings

- **`recover` reports a possible loss for an old damaged quarantine entry**, if a replica is absent. Mixed seed 5078 showed it, and it is a [known issue](../README.md#known-issues).
- **Limiting TLS handshakes delayed health checks.** Behind a burst of connections, a new one took up to 3.2 to 3.9 s instead of 0.1 to 0.4, in three
  alternating runs. The proxy recipes allow 1 s. The limit was reverted.
- **The test of limited keys had become weaker.** It repeated any read whose warnings differed, so it would have missed a leak that ends with a merge. It now repeats only
  after a possible timeout, and passed ten times of ten. No leak was found.
- **strace can deadlock when it detaches** from a launcher that is starting etcd. A test hung for eleven minutes; the harness now kills it.
- **Three seeds' failures were gaps in the checker:** a 410 for a cursor within reordered ties, `--allow-absent` for a holder that the phase had damaged, and a
  reinserted row's log index after the finalize. Each allowance is limited to its cause, and another model has read them.
- Two separate clusters once had writes of 4 to 5.5 s within the same seven seconds. So the host can stall that long, which may also explain earlier waits.
- An expected-failure test for the latency beside a resent backlog was dropped: eight clients on two CPUs raised the median only 1.4 times, in three runs.

## The scripts of the earlier releases' bugs

Before the last changes, 150 of 154 passed. Two of the others are the overload cases, and two fail in their set-up:

| script | cause | result |
|---|---|---|
| A restore of the latest backup joins an older restore | It waits for the first restore's events, which an attach shows only at its end. | With that wait removed, the second restore is refused. |
| An etcd member with an older term has forked | One member is stopped and another emptied, so the two that remain can lack a record that a node has seen. They then refuse to resume, or in one run commits froze. | It passed in all 7 of 14 runs that got past the set-up. |

All 29 expected-failure tests of that time failed for their stated reasons.

## After the last change of the write path

These ran on the code before the [fix of seed 201177](bugs/duplicate-in-an-accepted-loss.md), which was only read. The load average was 100 to 190.

| check | result |
|---|---|
| The features under random faults, and with a writer paused for 180 s | Passed, one run each |
| The three tests of `test_random_faults.py`, with a new seed, for 90 s | Passed |
| 16 shards with staggered relays and a large cluster's settings, under `waybill bench` and random faults | Passed twice, each with 768,000 verified events |
| `upgrade roll` from release 3, back, again, and finalize, under load | Passed twice |
| 32 faults of a relay | Exact counts. The longest write took 0.16 to 0.36 s after a kill, pause or cut, apart from one cut with 1.06 s. With a slow relay it took 0.42 to 0.64 s. |
| The scripts of the earlier releases' bugs | 148 of 154. Besides the two set-ups and one overload case, two failed under that load and passed by themselves. The sixth is the slower heal below. |
| 5,000 new simulator seeds, from 200001 | **Five failed.** |

| seed | failure | state when these checks ended |
|---|---|---|
| 201177 | A resend was acknowledged as a duplicate of an event whose loss had just been accepted. | Fixed |
| 200781 | `recover` reports an old damaged quarantine entry. | A known issue, with a test |
| 203225 | A seeding replica made no progress for 60 s at a transfer rate of 4 KiB/s. | Fixed: each step of an index build charged 512 KiB to the transfer pacer. |
| 203366 | After a restart, a node keeps the file of an uncommitted part that it had quarantined. | [Fixed](bugs/second-copy-of-a-quarantined-part.md) |
| 202527 | The run exceeded the simulator's limit of CPU time. | With the later fixes it passes in 160 s. Over 70% of a profile was the checker, which lists all events for each page of an export. |

**Healing at a low `max_transfer_rate` had become slower.** With 190 MB at 2 MiB/s, the script took 70 s before index builds shared the pacer, and 145 s
just after that change, one run each. With the later changes it exceeded its timeout of 150 s twice. With the charge scaled to the rate, it took 106 s.

The 1,500 earlier seeds had found none of the five, and the gate's 1,000 do not either.
