# The falling rate under a long flood

## Problem

2 x 3 on two CPUs, with 12 clients of `waybill bench`, 2,000 for 36 s, and 12 again, made 289,000, 174,000 and 105,000 events/s.
On a loaded host the rate reached zero.

## The trace

A script sampled each thread's CPU time and the metrics every 3 s, and a build logged each merge. One run on a busy machine:

| second | phase | events/s | cores: event loops | background lane | merges due, MB | a commit's duplicate check, ms |
|---|---|---|---|---|---|---|
| 6 | 12 clients | 200,000 | 0.79 | 0.26 | 0 | 1 |
| 26 | flood | 240,000 | 0.85 | 0.35 | 0 | 10 |
| 46 | flood; the first tier merge is due | 170,000 | 0.91 | 0.36 | 162 | 25 |
| 59 | flood | 95,000 | 0.55 | 0.67 | 181 | 37 |
| 75 | 12 clients | 140,000 | 0.66 | 0.70 | 217 | 1 |

The tier merge, which needs about 4 s of CPU time, had not ended after 30 s. The log of a second run showed **up to three replicas
writing the same insert merge**, and no end of a tier merge. The background lane took twice what one tier merge for each shard does.

1. A busy writer calls itself slow, and its role moves. The merger's role moves with it, and the new merger did not know of the
   running merge.
2. An insert merge at nice 10 then took over 1.5 s, which counted as a stall. Its replica became degraded, and the next one started
   the same merge. After 4 and 8 s the overdue merge was taken over as well.
3. Two of three copies failed with "no peer confirmed the outputs". Each repetition slowed the others, so the state outlasted the flood.

With eight busy loops beside the cluster, a merge of three small parts took 4 s at nice 10, and later ones up to 24 s.

**Wrong guesses:** the merge backlog's refusal never fired, so pacing the writes by that debt would have changed nothing. No work was done for expired
requests. Six parts were quarantined in one run, presumably those in flight when a writer's role moved.

## The change

- A replica announces the classes of its running merges, and a peer starts none of those. A merge has stalled if it reads no
  row for 1.5 s, however long it runs. A checker's timeout grows with the merger's own time.
- Insert merges, their transfers and their checks have the normal CPU priority. So has any other merge while a further one is due. This
  replaces the threshold of 32 MiB, which a slow machine reached too late.

Rejected by reasoning: cancelling a merge when the role moves, since a large one would never end; and raising a running merge's
priority, which Linux refuses without a privilege.

`MergeRepetitionTest` counts the failed merges in the simulator. With the announcements ignored, and nothing else changed, it has 6 to 10 instead of none.
That is their gain by itself; the priority's was not measured alone.

## Result

Commit 795adac3 and the new code ran at the same time, on two CPUs each of a busy machine. The new code also has the
[combined duplicate check](duplicate-check.md) and the new [write limit](admission.md). Three runs, in thousand events/s:

| | before the flood | its last third | the next 5 s | seconds 5 to 15 | failed merges |
|---|---|---|---|---|---|
| 795adac3 | 273, 229, 208 | 228, 152, 93 | 196, 134, 174 | 186, 104, 125 | 52, 51, 54 |
| now | 253, 274, 322 | 268, 229, 140 | 294, 231, 343 | 256, 154, 343 | 0, 0, 0 |

The 154 and the 140 each include seconds in which the syncs and appends took 50 to 780 ms, and the other cluster on that disk stalled too.
With the merge change alone, one run made 245, 180 and 195.

Twelve clients for 210 s, one run each, on a machine whose other CPUs ran other clusters. Each figure is 15 s:

| | thousand events/s |
|---|---|
| 795adac3 | 226, 194, 210, 147, 138, 135, 128, 111, 128, 131, 164, 99, **0**, 113 |
| now | 199, 195, 228, 206, 231, 189, 137, 205, 193, 160, 212, 154, **0**, 117 |

Both stopped in the same seconds, at about the time when the other clusters' data was deleted from the shared disk. That cause is a guess. A further
run of 215 s on the busy machine had no stop, and a longest wait of 381 ms. Its rate fell from 430,000 in the first 12 s to about 250,000 in the second minute and
170,000 in the last.

## What remains

- The first seconds of a cluster pay for no tier merge. One takes 0.3 to 0.4 of the two cores while it runs.
- In that last run, a commit's duplicate check grew from 0.5 to 6 ms, with 40 merged parts. That was not profiled.
- A flood's batches arrive out of order, so each overlaps hundreds of insert parts. Those filter probes take about a tenth of the CPU time.
- A busy writer still calls itself slow, which now costs only the handover.
