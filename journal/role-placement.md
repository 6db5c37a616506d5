# Roles follow the least disturbed machine

## Problem

On 144 machines, [half of a write](time-budget.md) was the wait for its last shard, and four writers on hosts that withheld about a core were last in 84% of the batches.
Each had two other replicas, mostly on quiet hosts. The [verdict on slow machines](slow-machines.md) is for faults: it needs a delay of 12 ms, and marks the
node as degraded. These machines' timers were 1 to 5 ms late, but a commit wakes a writer, its tunnel and its disk's threads about ten times.

Only real hosts withhold CPU time independently of each other, so the measurements below are from 48 x 3 on separate machines. Their questions were what
the writers' moves, the appender's move and aligned groups each gain.

## Design

A healthy writer names a successor if its mean wake-up delay exceeds 1.5 times that replica's by 0.1 ms. It uses the handover that already returned the
role to the first replica. The appender applies the same rule to its existing handover. Neither reports a problem.

| question | options | choice |
|---|---|---|
| What is compared | The kernel's steal time; the timers' delay; the part of that delay before the loop wakes | The last. Steal time misses other causes, and the simulator has none. The whole delay includes the loop's own work, so under load the role would chase itself. |
| Who chooses | Each replica from the same reports; or the writer | The writer. Reports differ in age, and two replicas that disagree both commit, which quarantines a part. |
| Processes of one host | | They are never compared, since they differ only by chance. So a local cluster moves nothing. |
| How often | | A replica that has handed over, or has been unfit, is no successor for 30 s. So nothing moves in a cluster's first 30 s. |
| The successor's first commit | As a takeover, after an exchange of states and a call to the coordinator; or at once | At once: the announcement has the head, and names one replica. That saves two round trips and an append, by calculation. |

The mean delay in microseconds, with each sample limited to 1 ms and omitted if the loop was busy, depends on neither the role nor the load:

| cores withheld | under 0.05 | to 0.15 | to 0.3 | to 0.5 | to 0.8 | more |
|---|---|---|---|---|---|---|
| follower | 62 | 97 | 155 | 229 | 365 | 608 |
| writer | 61 | 116 | 165 | 258 | 373 | 544 |
| writer, at twice the load | 67 | 114 | 162 | 220 | 350 | 506 |

I replayed the recorded delays of 144 machines, in two runs, through several estimators. A cell is the mean delay of the four worst writers in ms, and the moves in a second.

| estimator | first run | second run |
|---|---|---|
| no moves | 2.67 | 3.22 |
| the quartiles that the verdict on slowness uses, over 6 s | 1.04; 0.35 | 0.96; 0.37 |
| a moving mean over 6 s, of the existing ten samples a second | 0.81; 0.37 | 0.65; 0.37 |
| that, with forty samples a second | 0.82; 0.35 | 0.69; 0.35 |

## What each change gained

The commit "Prototype switches for the placement of roles" has the switches. These runs had an earlier, less sensitive estimator: see below.

**The writers' moves.** Half of the shards moved their roles while the other half kept the first replica, and the halves changed places every 12 s. A cell is the median time
until the last of those 24 shards had answered, in ms, in two intervals of 4.5 s.

| | with moves | without |
|---|---|---|
| first cluster, even shards | 40, 59 | 55, 56 |
| its odd shards, one of which had three disturbed machines | 89, 63 | 83, 56 |
| second cluster, even shards | 44, 43 | 39, 46 |
| its odd shards | 42, 33 | 93, 188 |

So a move removes a disturbed writer's delay, and otherwise changes nothing. **It cannot help a shard with two disturbed replicas**, since a commit needs two syncs.

With the final estimator, the hosts withheld 0.03 cores from the mean writer and 0.15 from the mean follower. **Whole runs on quieter hosts
[equalled release 3's](time-budget.md#after-the-change) within the noise**, with about ten more moves in 40 s.

**The appender's move** was not measured by itself. A commit took 18 to 19 ms with the appender on a host that lost 1.7 cores, and about 13 in the next run, when it lost 1.1.

**Aligned groups were not kept.** If all writers start their groups at the same times, a batch waits half an interval instead of nearly a whole one. By the cluster's time, the
median fell from 96 to 86, and from 55.5 to 52.5, both within the noise, and not at all on quieter hosts; in the simulator from 24.5 to 23.5. That time differs by milliseconds between nodes. Wall clocks under NTP should gain
4 ms, but those of these machines were up to 90 ms apart, so I could not test that.

## Wrong guesses

- **A margin of 0.5 ms.** I took the delays for as long as the stalls in a commit. They are a tenth of that, and most disturbed writers stayed.
- **A timer that was due while the loop was busy counted as zero.** That made a busy machine look quiet: the appender showed 308 microseconds instead of 455, and stayed on a host that lost
  2.9 cores beside one that lost 0.45.
- **Switching the whole cluster every 6 s would show the gain.** The median of one variant ranged from 49 to 224 ms. Comparing two halves of the same batches did.
