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
1.1 us without the filter (`part-format.md`). The index was not built, so the two were not compared.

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
