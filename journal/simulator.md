# The simulator: what it checks, and what it found

## Problem

The failures that lose data need two or three faults within a few milliseconds, and a cluster of
real processes rarely reaches them and never replays them. The first simulator run passed 299 of
300 seeds with no safety violation, so the main question became whether the checks could fail.

Timings are from a 32-core machine with a load average of up to 75, and are noisy.

## Design choices

These were reasoned, not measured against their alternatives.

- **Check the disks at each append, not only the answers after a crash.** A missing sync loses data
  only if two replicas lose power at the right moment. Comparing the synced bytes with the log at
  the instant of the append needs no fault at all: it catches that mutation in 200 of 200 seeds.
- **Scan the synced bytes with `ScanSegment`,** instead of running the whole recovery on a copy of
  the disk at each commit. Injected power losses exercise the real recovery.
- **Jobs are atomic, and a crash can be armed at the Nth file operation.** Real threads would cost
  the replay. The price is that data races are out of reach.
- **One child process for each seed,** so that an abort or an endless loop names its seed.
- **Mutations are text substitutions at build time,** linked ahead of the static library, so the
  production code has no test switches.

## Can the checks fail?

The three permanent mutations, 200 seeds each:

| mutation | seeds with a safety violation |
|---|---|
| no segment sync | 200 |
| one holder | 178 |
| no head check | 39 (29 `exactly once`, 6 `durability`, 4 `manifest`) |

Fifteen more were tried once, for up to 1,000 seeds. The checker missed five, and still misses one.

| mutation | first checker | after the changes below |
|---|---|---|
| token ignored; strong read treated as bounded; missing part skipped by a read | caught within 16 seeds | not rerun |
| no sync of a merge output; no directory sync at publication | caught within 16 seeds | not rerun |
| no recheck of duplicates before a commit | caught within 16 seeds | not rerun |
| duplicates acknowledged without confirmation | seed 51 | not rerun |
| a holder's incarnation not checked | seed 81 | not rerun |
| fresh as of the reply, not the request | seed 540 | seed 483 |
| no sync of recovered segments | not run | seed 211 |
| retired part deleted before its replacement is held | **missed** | within 16 seeds |
| caught up without fetching | **missed** | within 16 seeds |
| staleness bound of 1.2 s | **missed**, also at 1.5 s | seed 78 |
| agreement round ignores the versions of the peers | **missed** | seed 848 |
| a coordinator always answers that it is current | not run | **missed** |

- Early deletion and early readiness harm nothing until a second fault. They got checks of their
  own: a node never loses its last copy of an event, and an emptied node is complete when ready.
- Reading each write back through a random node almost never asks the replica that missed it.
  Reading slow writes back through every node did not catch the 1.2 s bound either. What worked is
  to look at the disks 10 ms after the acknowledgement and aim reads at the replicas without it.
- The last mutation should need a token read and a strong read on one node, with a lagging
  coordinator. It was not pursued.

A temporary exit in the production code showed that, of 100 seeds, 76 recycle a segment, 61 spill a
part and 47 replace a known manifest with a snapshot.

## Production bugs

No seed has shown a safety violation in the production code.

1. **Two writers without any fault** (12 of 2,000 seeds). Just after start-up, a replica that had
   heard from the writer still counted it as unreachable until its own next heartbeat succeeded, and
   took over. The head check decided the race, and the loser's part went to quarantine. Fixed in
   a9ff58a.
2. **An unlisted part that hit an I/O error at start-up was never examined again** (4 of 1,500
   seeds), and stayed on disk. Fixed in a9ff58a. A staged file whose removal fails still stays until
   the next start, by design, so the garbage check may restart a node that had I/O errors.
3. **A rare remainder of the first** (1 of 20,000 seeds: 11834 at 03a1b44). Two replicas of an empty
   shard took over 5 ms apart. The cause is inferred: the first one's `can_commit` had just become
   true, and it committed before it announced that. It costs one quarantined part. Open when this
   was written.

## False alarms

- The corruption fault damaged two or three copies of one part in 6 of 8,000 seeds, because a
  released segment record made a replica with a corrupt file look intact. It now corrupts each part
  at most once. The same record then misled the deletion check, which now counts a corrupt copy as
  held. That is also stricter, since such a copy must be quarantined.
- After the restart in the garbage check, recovered insert parts stayed on disk. That is correct:
  their outcome is unknown until the next commit, so the check now writes once more.

## Cost

20,000 seeds took 44 core-minutes, for 32 simulated hours, 737 million scheduler events, 2.5 million
commits and 580,000 faults. The profile is flat; `malloc` and `free` lead with about 18%. 400 seeds
were clean under AddressSanitizer and UndefinedBehaviorSanitizer.

## Healing: damage, the quarantine, operators and log loss

The second version adds the faults that reconciliation must heal, and had to show that the seeds
reach each recovery path. The choices below were reasoned, not measured against their alternatives.

- **Counters from the wire, the log and the disks.** Counters in the production code would be test
  hooks, and log messages change too often. The simulated network passes sent bytes to a decoder.
- **One damaged node in a seed.** Deciding for each fault whether the cluster can afford it needs
  to know which copies a node still uses, which caused the false alarms above. With one victim, any
  damage is the promised loss of one replica. The checker excuses only the copies that were hit.
- **A wrong directory or a duplicate runs on a second machine,** beside the real node. So a start
  that should halt, and registers instead, supersedes the real node and is noticed.
- **Scripted phases for promises with a deadline.** Under random faults almost any refusal is legal,
  so "reads continue" or "writes resume" can be required only when nothing else is wrong.
- **The `is_current` hole is closed on the wire.** A wrong answer needs a token read and a strong read
  on one node, with a lagging coordinator. The false claim itself needs only the lag: each reply that
  makes it is compared with the commits that preceded its request.

Mutations, tried once for up to 400 seeds. The first three are permanent.

| mutation | first failing seed | check |
|---|---|---|
| a coordinator always answers that it is current | 7 | `currency` |
| a deletion instead of the quarantine | 1 | `quarantine` |
| a recovery restores no quarantine entry | 6 | `read freshness` |
| reads are served while a recovery restores | 6 | `read freshness` |
| the cluster id is not checked at registration | 7 | `fatal error` |
| the node id is not checked at registration | 10 | `fatal error` |
| a purge of one entry removes all | 16 | `quarantine` |
| no agreement among the replicas | 5 | `coordinator outage` |
| no background scrub | 249 | `convergence` |
| a verification reads no part | 259 | `verify` |
| no margin for clock drift in the staleness bound | **missed** | |

The last one needs a slow clock and a read within 9 ms of the bound, on a replica that was cut off
within 9 ms of its last answer. So the drift fault shows that nothing else depends on equal rates; it
does not prove that the margin is needed.

### Production bugs

1. **An interrupted segment replacement lost the segment's records** (3 of about 7,500 seeds). After
   an I/O error, start-up moved a segment to the quarantine and then renamed a staged copy into its
   place. An error or a crash in between left only the staged copy, which the next start discarded.
   In one seed that was the last usable copy of a committed part. The next start now finishes the
   replacement.
2. **An unlisted part with an unreadable sector was retried for ever** (8 of about 2,500 seeds). A
   recovery waits for those parts before it restores, so it would have waited too (read from the
   code, not seen). The third failure now quarantines the part.
3. **`TOPOLOGY.tmp` stayed after a crash** (1 of 1,500 seeds) until the topology next changed.

### False alarms

- A released segment record made a node look like a holder after its part file was destroyed, and
  recycling the segment then looked like a deletion (20 of 1,500 seeds).
- Three read errors in a row send an intact file to the quarantine. Fetches find it there, so it now
  counts as a copy, but only on a disk that had I/O errors.
- The disk model called a file not durable while an unsynced rename replaced it with equal bytes.
- A foreign part was quarantined as `unknown`, because an I/O error hid its footer (3 seeds in 20,000).
  Another reason is now accepted only if the entry's detail names that error.
- A staged segment counted as a copy while its original still existed, although the next start
  discards it then (1 seed in 20,000). It now counts only without the original.

### Result

At 342e90e, seeds 1 to 20,000 passed and reached every required counter, in 66 core-minutes of user
time. The rarest recovery path, damage that only the scrub is left to find, was reached 218 times.
The log was rebuilt 2,710 times, 1,381 of them with one node absent or emptied.

## Narrower exemptions

A review found that several exemptions outlived their cause, so a later loss could pass unnoticed.

| exemption | why it exists | before | now |
|---|---|---|---|
| A damaged or destroyed copy | The fault, not the node, removed the copy. | For the whole run. | Until the node has a healthy copy of the part or of its merge outputs. |
| A purged entry | The operator may delete a node's last copy. | Every purged part, for the whole run. | Only without a healthy copy, and until there is one. |
| A relisted part | `recover` may list a part that all replicas but one have merged away. | One copy for the whole run. | Until it has two copies after the recovery. |
| A quarantined copy | Read errors move an intact file there. | Any entry on a disk that had an I/O error. | Only an entry whose detail names one. |

The check of acknowledged events now also runs after file damage, not only after a wipe. That is
sound because a node with unhealed damage counts as a holder there too.

"Any intact copy" cannot end an exemption: a released segment record looks intact, which caused two
of the false alarms above. So the checker records which segments held a part before the damage, and
ignores their records. The cost is that a node that does reuse such a record stays exempt until the
part is spilled or merged.

Seeds 1 to 20,000 passed, so the wider exemptions hid no production bug in them. No mutation was
written that only the narrower checks catch.

## Operations

The third version changes the topology under load. The choices below were reasoned, not measured
against their alternatives.

- **The checker derives successors itself.** It takes only the shard definitions from the log. An
  entry's visible events are those of its part within the shard's range, so a shard merge that widens
  a range, or a commit to a replaced shard, is a violation at that record.
- **A release is compared with the disks at its append,** like a commit. Waiting for a later loss to
  show an early release would need a second fault on the one replica that has the part.
- **Faults follow the log's steps.** A step lasts about 200 ms and involves two or three of up to 13
  processes, so random faults would rarely hit a given step of a given operation. A fault counts for
  a step only if it strikes before the shard's next one.
- **The full matrix is required only of 20,000 seeds.** 1,000 seeds must hit each operation, each
  step and each role with each fault, but have too few rebuilds and removals for every combination.
- **Seeds with operations run fewer of the scripted phases,** which keeps their cost near the old one.

The `early_release` mutation first replaced the comparison in `topology_rules.cpp`. From reading the
driver, that could not fail: it tests the same evidence before it sends the command. The mutation now
falsifies the evidence, and seeds 2, 3 and 4 catch it.

`no_recovery_restore` had been loosened to accept read violations, because a run stopped at its first
safety violation, whichever check that was. Of 400 seeds, 26 fail `log loss` and 8 a read check. With
`--stop-at`, each mutation runs until its own check fails.

### Production bugs

The rates are from the run that found each bug.

| bug | seeds | cause and fix |
|---|---|---|
| **A merge output committed with one durable copy.** | 1 of 8,000 | A holder was marked leaving, the merger got `NO_QUORUM` and deleted its output. The holder was unmarked, and a delayed copy of the request committed. The refusal had been final while only incarnations could disqualify a holder. A request now names its topology version, and a replica that became active later is no holder. |
| A node deleted its last copy of some rows. | 1 of 1,500 | A split arrived during start-up, so a replica without a manifest received a recovered part. Its insert versions were [0, 0], which every replica holds. They now reach the incarnation. The cause was read from the code; the seed passed afterwards, but other changes had altered its run. |
| The same, with a shared part. | 2 of 3,000 | One child of a split had retired the part while the node was down, and so did not know it. Its sibling deleted it. A deletion now asks every local replica whether it holds the rows. |
| A merge joined other shards than it named. | 1 of 2,500 without faults | Steps name shards by hash, and a new plan of an earlier rebalance had split one of them. The merge now fails with that reason. |
| A rebalance waited for ever. | 1 of 4,000 | It waited for the rewrite of a split's parts. Each replica prefers the last merger that it saw, and a restarted one had seen none, so two left the role to each other. Only new inserts would have ended that. The preference now expires after 10 s. |
| Journals of released replicas stayed. | 9 of 1,500 | Start-up ignored a damaged or half-written journal, which only its replica would have replaced. It now removes those. A disposal also waits for a journal write in flight. |
| Quarantine entries without a fault. | 3 of 1,500, 3 of 4,000, 1 of 2,500 without faults | A graceful stop did not record abandoned merge outputs or wait for disposals, and a released replica counted as replaced if its shard split within 500 ms. My fix for shared parts caused one of these: it handed a part to a retired replica, whose journal nobody rewrote. |

One more run of 2,500 seeds had operations, no faults and a limit of 200 ms on each request. One write
exceeded it, with 202 ms: a merge was cancelled after its shards had paused their commits, so the pause
ran to its timeout of 150 ms. That is not fixed.

### False alarms

- A fourth replica may share a rack. It stays if the operator added it, if a recovery kept both
  replicas of a move, or if a move was cancelled while its source was down and its target not ready.
  Any other fourth replica is a violation.
- The evacuation of a node that is down may exceed `max_concurrent_seeds` by the stalled seeds.
- An operation fails without any fault if another one drains its target. Another one may also undo
  its result before it is marked done, so the result is checked from its last step on.
- A node whose last replica is released does not examine its parts any more, so a stray file stays
  until its next start. With operations, a stray part may be `unknown` or `foreign`.
- A replica that skips edits quarantines its newest part. Runs with operations and no faults keep the
  production number of edits, instead of 2 or 16.
- The exemption for a damaged copy ended at the release of its replica, but a new replica on that node
  adopted the damaged file; a disk rollback also brought one back. It now lasts while that file exists.
- A node recycled a released segment record of a part that it had fetched for one child of a split.
  Its later replica of the other child had been promoted without the unavailable merge output.
- Two were older. A delayed purge arrived after a disk rollback had cleared its exemption. A quarantine
  entry's durable bytes changed to those that the node had seen in the page cache.

### Result

Seeds 1 to 20,000 ran with "Excuse a damaged file that a new replica adopts or a rollback restores",
and reached every required counter. Two failed, both false alarms from the list above. They pass with
the corrected checkers, which draw no random numbers; the other seeds were not run again. The run took
99 core-minutes at a load average of up to 105, and an earlier one 74 at about 45, against 66 without
operations. 500 seeds had no report from AddressSanitizer or UndefinedBehaviorSanitizer.

Two more runs of 20,000 seeds, after the storage changes for speed, found two defects of the store.
Neither lost an acknowledged copy.

- A spill that filled the disk left the files that it had already renamed. Nothing checked them, and
  the next attempt overwrote a damaged one. A spill now renames only after it has written every file.
- After one job's failed sync, the store failed a part that another job had just made durable, and the
  part's segment was gone before the process had ended. I first blamed the next append, and stopping
  only that did not help. The store now runs no job at all after a failed sync.

With those two fixes, all 20,000 seeds pass and reach every required counter.

## 20,150 seeds with pipelines and slow machines

Two seeds failed, both with a `recover` that a power loss interrupted. Neither lost an event.

- **5412, fixed.** The second `recover` asked a coordinator that had not yet loaded the first one's epoch.
  That epoch held a change of retention that no node had synced, so the change was lost. Such a coordinator
  now answers with a retryable error.
- **9187, open.** The first run made a seeding replica active, because its node was intact for a part of a
  merged shard's range. For the rest of the range, the second run counted it as emptied. With another node
  absent, it refused. The refusal is safe but needless. A fix must tell such a replica from one that was
  emptied after it voted, which the survey cannot.
