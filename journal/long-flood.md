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

The tier merge, which needs about 4 s of CPU time, had not ended after 30 s. **All three replicas were running it, and most insert merges too.**

1. A busy writer calls itself slow, and its role moves. The merger's role moves with it, and the new merger did not know of the
   running merge.
2. An insert merge at nice 10 then took over 1.5 s, which counted as a stall. Its replica became degraded, and the next one started
   the same merge. After 4 and 8 s the overdue merge was taken over as well.
3. Two of three copies failed with "no peer confirmed the outputs". Each repetition slowed the others, so the state outlasted the flood.

With eight busy loops beside the cluster, a merge of three small parts took 4 s at nice 10, and later ones up to 24 s.

**Wrong guesses:** the merge backlog's refusal never fired, so pacing the writes by that debt would have changed nothing. No work was done for expired
requests. The quarantined parts are those in flight when a writer's role moved.

## The change

- A replica announces the classes of its running merges, and a peer starts none of those. A merge has stalled if it reads no
  row for 1.5 s, however long it runs. A checker's timeout grows with the merger's own time.
- Insert merges, their transfers and their checks have the normal CPU priority. So has any other merge while a further one is due. This
  replaces the threshold of 32 MiB, which a slow machine reached too late.

Rejected by reasoning: cancelling a merge when the role moves, since a large one would never end; and raising a running merge's
priority, which Linux refuses without a privilege.

`MergeRepetitionTest` counts the failed merges in the simulator.
