# The coordinators' log: takeover and checkpoints

Three coordinators share one log in etcd. The loss of any one must stall commits for well under
500 ms, and etcd's size must level off without a pause for checkpoints.

The stalls below are simulated time, from `coordinator_test --gtest_filter='*FailoverTest*'` with 10
seeds: four shards commit continuously, and etcd answers in 0.4 to 3 ms. They show what the timeouts
add up to, and are not measurements of a real cluster.

## Takeover

A follower appends only when it holds a request that the last appender failed to serve. So a
restarted or resumed coordinator has no reason to take the role back.

| fault | longest commit |
|---|---|
| appender killed | 4 to 6 ms |
| appender paused | 182 to 200 ms |
| appender killed, and its successor paused 100 ms later | 256 to 293 ms |
| appender cut off from etcd | 651 to 655 ms |
| follower paused, killed and restarted | 4 to 5 ms |

**Followers ping the appender.** Without that, a caller spends one probe timeout on the paused
appender, and the follower that it turns to spends another: 352 to 354 ms. A ping every 25 ms makes
the two run concurrently.

**Two coordinators that cannot reach each other** each suspect the other for good. Every takeover
adds to the history list, which is never trimmed. The test cuts their link under load, and sends 200
requests to the two alternately.

| rule | runs of an appender |
|---|---|
| take over whenever forwarding fails | 200 to 202 |
| if the run is under 1 s old, hold the request for 150 ms, and take over if the log stayed silent | 26 to 28, in about 20 s |
| if the run is under 1 s old and has written in the last 250 ms, refuse at once | within the test's bound of one a second |

The second rule was the first implementation. It failed because the displaced appender held all the
callers, so its successor had nothing to append and looked dead. A refusal sends the callers on.

Never displacing an appender that is writing was rejected without measurement: one node that can
still reach it would keep all the others locked out.

## What the simulation missed

The loop treated "poll now" as `clock.GetTime() >= clock.GetTime()`. That holds on a simulated
clock, which stands still during an event, and failed on the real one, so the first real coordinator
never loaded its state. A due time must be a stored time.

## Checkpoints

These choices are reasoning, not measured comparisons.

- **Fuzzy pages.** A consistent image needs a pause or a copy of up to 10 million entries. Writing
  each page from the live state needs neither, because replaying set-or-delete effects converges.
- **Changed pages are derived from the log**, as the last index that touched each page. Every
  coordinator therefore knows them, and a takeover in the middle of a round needs no handover.
- **Young entries share a header page.** About a hundred insert parts are live in a shard, and all
  are new in each round. Hashed, they would dirty a third of the 256 pages every time. Late events
  can leave young entries that never merge, though, and a page must fit into one append. So the
  header page overflows into the hashed pages, and the record states which way an edit went: a
  replay over fuzzy pages could not recompute that.
- **Each record has a digest of the live part ids.** A lost page would otherwise look like parts
  that left the manifest, which replicas delete.

## Freezes are logged

At first a freeze stayed in one coordinator's memory, because nothing could lift a logged one. After
a restart on a regressed log, nodes that saw none of the lost records could then commit again. Now
`recover` lifts it; see [recovery.md](recovery.md).

## CPU

`coordinator_benchmark`, three runs on a 32-core virtual machine with a load average of 81 from other
work, so these CPU times are noisy. A commit covers building the request, validation, encoding and
applying the record, and encoding the reply's update. It leaves out messages and etcd.

| operation | CPU time |
|---|---|
| commit, 48 shards that start empty | 2.5 to 3.6 us |
| commit, 48 shards of 20,000 parts | 3.2 to 5.1 us |
| commit, 480 shards of 20,000 parts | 6.7 to 12.1 us |
| snapshot of 20,000 entries (1.7 MB) | 3.1 to 3.3 ms |

A snapshot blocks the event loop for about as long as one append takes. Large updates are spaced at
2.5 us an entry, which by these figures is 7% of the loop and serves 40 such snapshots in 2 s.
