# The write path

## Problem

A batch waits for its slowest shard, and any replica may die or pause at any moment. A write needs
two synced copies and a manifest entry, must be stored once however often it is resent, and may not
stall for more than 500 ms when its writer stops.

## Decisions

Unless a number is given, these were reasoned, not compared by measurement.

**No leader lease.** The commit is a compare-and-swap on the shard's head, so a takeover is safe at
once and the stall is only the detection time: 50 ms of silence and a 125 ms probe, plus at most one
100 ms heartbeat interval. The writer is sticky: it is whoever created the head. Failing back to a
preferred replica would add a second takeover to every restart.

**One undecided part.** The first sketch built a new part for each attempt. With two replicas down,
the survivor would then collect one undecided part for each retry, and quarantine them all later.
The writer now retries the same part until the head moves, while its requests fail on their own.

**Commits travel with the next message.** A separate announcement would add two messages to the
eight of a commit. Each message between replicas carries the sender's new edits instead. The cost is
that a follower is one commit behind, so a takeover first asks the coordinator, and most token reads
on a follower do too.

**Row filters instead of an index of recent rows.** The starting design had one in-memory index for
the duplicate check. A Bloom filter on the row digest in each young part needs no rebuild after a
takeover or restart, no eviction rule, and no second code path for the recheck, which is the same
function with a version bound. A new row costs 37 ns in each part that overlaps its time, against
1.1 us without the filter (`part-format.md`). `lookup-index.md` compares the two.

**The check runs at arrival.** It overlaps the commit in flight. The commit chain only rechecks
against the one or two parts that committed since, and hands a batch back if that would touch the
disk, so a backfill cannot block other writes.

**Deleting needs only the parts that could hold the rows.** "Holds the whole later version" would
let one part that is lost everywhere stop all deletion, and fill the disk. A retired part is deleted
once no missing part overlaps it in insert versions, hashes and time.

## Wrong guesses

I assumed that a rare double takeover was harmless, because the head check makes it safe. It is
safe, but the loser's part goes to quarantine, and the simulator found 6 such runs in 1,000 with no
fault at all. It took two fixes:

1. A replica that had just heard from a restarted writer still counted it as unreachable until its
   own next heartbeat. It now waits up to 300 ms for such a peer. That left 1 run in 20,000.
2. A replica could become able to commit, and do so, before it had told anyone. A takeover now
   exchanges states first and announces itself, so of two contenders at least one sees the other.
   States carry a sequence number, because requests and responses use different connections.

## Stalled disks and overload

A review blocked the writer's syncs and reads with a preloaded library, and overloaded one shard with
150 clients that each sent batches of 10,000 events without a pause. Each figure is one run on a
32-core machine with a load average of 80 to 170, so only the large differences mean anything.

| case | before | after |
|---|---|---|
| Syncs hang | 503s for a second: the writer lacked a merge output that it needed for the duplicate check | no error, longest wait 0.2 s |
| Syncs and reads hang | no write for 5 s; in the simulator, with no merge due, the writer did not move | no error, longest wait 0.6 s |
| 30 s of overload | 126 batches acknowledged, refusals after up to 9.5 s, peak RSS 298 MB | 535 batches, up to 3.5 s, 376 MB |

1. A duplicate check that makes no progress, or lacks a part, marks the replica as degraded. A writer
   with a stalled disk answers every probe, so nothing else can notice.
2. Checks chose their parts before they waited for a worker, and a repeated check went to the end of
   the queue, so each commit outdated all of them: they took about half of the writer's CPU time.
   They now choose after the wait, and repeated checks go first. Alone, that helped only in the
   first seconds.
3. The queue limit falls from 32 MiB to 8 MiB while a request is older than 500 ms. With it, 15 s of
   overload acknowledged 259 batches; runs without it gave 116 and 222.
4. Change 1 moved an overloaded writer every 3 s, because it was slow to fetch large merge outputs.
   The check now uses the retired inputs until the output arrives: two moves in 30 s.

The peak RSS rose with the throughput. I did not find out how it divides between request bodies,
unmerged parts and the allocator.
