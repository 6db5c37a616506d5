# Retention

Retention is the one feature that deletes acknowledged events on purpose, and it cannot be undone. It
had to work with 480 shards and 10 million entries without stalling commits, with no free byte on the
nodes, and with clocks and operators that are sometimes wrong. The timings below were taken while the
machine had a load average of about 50 from other builds, so they are upper bounds. Unless a paragraph
has numbers, its comparison is reasoning and was not measured.

## One record, or two steps

The simplest design raises the cutoff of all shards in one record. That record has to find the expired
entries of every shard. `coordinator_benchmark --benchmark_filter=Expiry` builds and applies the edits
for shards of 21,000 entries in 30 days:

| shards | days that expire | records | total | median record | longest record |
|---|---|---|---|---|---|
| 48 | 0 | 1 | 0.1 ms | 0.1 ms | 0.1 ms |
| 480 | 0 | 1 | 1.2 ms | 1.2 ms | 1.2 ms |
| 48 | 1 | 48 | 67 ms | 1.4 ms | 1.8 ms |
| 480 | 1 | 480 | 423 ms | 0.9 ms | 1.3 ms |
| 480 | 30 | 480 | 3,277 ms | 6.1 ms | 12.9 ms |

The total is what one record would have stalled every commit for, each day: 0.4 s. So the topology
gets the cutoff first, and the shards follow in records of a bounded scan size. (The first run of the
third row had one record of 220 ms, right after the benchmark had freed 10 million entries. It did not
appear when that row ran alone.)

An index by end time would avoid the scan, but costs about 240 MB and some work in every commit. One
number for each manifest does nearly as well: a lower bound of its entries' end times. A day's parts
all end near midnight, so most advances scan nothing. That is the difference between the second and
the fourth row: 1.2 ms against 423 ms.

On real nodes (`benchmarks/cluster/expiry.py`: two shards, 20,000 parts in each replica, the standard
load) `retention set` took 2.2 to 2.4 s, of which 2.1 s are its two waits.

| phase | worst one-second ack p99 | lookup p99 |
|---|---|---|
| before | 46 ms | 16 ms |
| the oldest day expires | 40 ms | 6 ms |
| all 20,000 parts expire at once | 294 ms | 203 ms |
| the files are deleted, for 50 s | 59 ms | 12 ms |

I expected the third row to come from a quadratic erase in the per-day part lists. The profile of a
node showed about 100 ms of CPU time on its event loop, with 8% in that erase and the rest spread over
a dozen containers and destructors. Smaller edits would not help, since a node applies all that one
sync brings. I left it: it takes an operator who deletes the whole store, and the daily expiry is a
thirtieth of it. The 50 s are the pause after each file that protects other syncs from discards
([disk traffic](disk-traffic.md)).

## An event that expires between the gateway and the commit

The first plan had the coordinator refuse an insert with an expired row. But the refused part is on
three disks, and a replica may not delete an uncommitted part, because it may have committed in a lost
branch of the log. A harmless race would have filled the quarantine, and delayed the other requests in
the part. Now the insert commits. Its expired rows are invisible, a wholly expired part gets no entry,
and the writer fails only the requests that have such a row. The same rule covers a merge output that
expired in flight, so a moving cutoff cannot starve a merge. 1,000 simulator seeds had 19 such inserts.

That failure is a 503 and not a 400, because a 400 promises that nothing was saved, and other shards
may have saved their rows.

A request of only duplicates makes no commit, so its writer may not know the cutoff. Asking the
coordinator for each one would add a round trip to every retry storm, even with retention off. The two
steps give a cheaper proof: the shards follow the topology after 1.1 s, and the writer requires a sync
from the last second, which it has anyway.

## Clocks

A rate limit alone has two holes. An explicit `set` must jump, so a coordinator whose clock is a year
ahead would put the cutoff in the future for good, and on an empty cluster no count of doomed events
would warn anybody. And any limit above 100% still empties the store in the end. So the nodes send their
wall time with the heartbeat, and the coordinator uses the lower of its own and their median. The limit
of 110% is the second defence. It counts from the moment at which this process first saw the cutoff,
so a restart or a takeover can only lose time. The counted time is capped at two intervals; otherwise
the months for which the cutoff waits after a longer duration would add up to one large step.

## What the simulator found

- **A delayed `set` undid a later `off`.** The request had failed for its client, and then took effect
  after the next command. For a setting that is an annoyance; here it deletes data. Each change now
  names the revision that it replaces, from the CLI to the log.
- **A recovery finished without events that no shard had expired yet** (6 of 1,000 seeds). The restore
  skips rows below the topology's cutoff, which leads the shard's by a second. A shard now stays
  restoring until it has caught up with that cutoff.
- **A split on a full disk kept expired files** (3 of 10 seeds of a directed test). The replaced replica
  waits for its successors' journals, which need space. I had made it give up its expired parts, but it
  still pinned them as the inputs of a merge whose output it could not fetch.

## No free space

I expected expiry itself to need a change in the storage layer. It did not: deletion never waited for
the journal. What it needed was in the deletion rules. A retired part used to wait until the replica
held every overlapping part, which a full disk prevents; and an unexplained part went to the
quarantine, which needs a record. A part below the cutoff now skips both.

The release of a replica did need space, because the node must first store it in `TOPOLOGY`. The
options were a ballast file, whose freed blocks any other writer can take first; `RENAME_EXCHANGE`,
which not every file system has; and a second slot in the file itself. The slot is used only after
`ENOSPC`, so the normal path is still a rename. With the slot disabled, both expiry tests on ext4 with
zero free blocks still pass, and the release test times out. The slot also makes the cutoff durable on
full disks, for `recover`.

## Expired bytes

Rewriting every part that straddles the cutoff would rewrite the oldest day at each of its 144 steps.
With a delay of one day, a part of one UTC day is dropped before it is due, and only parts that span
days are rewritten.

Recycled segments keep old records behind the new ones, on an idle node for ever. Tracking the oldest
event of each file fails for a recovered file, whose stale bytes cannot be parsed. Each node instead
replaces all used segment files at a random time within the delay.

libfaketime could not serve for the wrong-clock test: it also shifts the absolute deadline of a
`CLOCK_BOOTTIME` timer, and the coordinator stopped at once. A ten-line library replaces
`system_clock::now` instead.
