# Splits and merges in the log and the fuzzy checkpoint

## Problem

A checkpoint round writes its pages over many appends, and a restore replays the log over them. That
converges because every effect sets or deletes a value by key. A cutover (a split or a shard merge)
is not such an effect: to keep its record small it lists no entries, so its result depends on the
predecessors' manifests. A stored page may be older or newer than the cutover, and a round may be
in progress when it happens.

## Options

The first three were rejected by reasoning, and were not built.

| option | why not |
|---|---|
| List the successors' entries in the record. | 20,000 entries are about 2 MB, twice the limit of an append. The cutover would span records, with the shard paused. |
| Never write a replaced shard's pages after the cutover. | This was the first plan. A round that began before the cutover and has yet to write those pages would complete with pages older than its own index, and the replay would derive wrong successors. |
| Restart the round at each cutover. | A series of splits prevents every round from completing, and so prevents trimming. |
| Keep the replaced shard until a later round completes. | Chosen. |

With the last option no page of a predecessor is older than the root or newer than its final edit.
The replay therefore has the exact predecessors at the cutover, derives the successors again, and
discards their loaded pages. The topology page may be newer than the root, so the replay skips the
topology effects that it reflects.

## Deleting the pages: two designs

The test restores from the store after every append, with two alternating appenders, lost replies,
a restart after one append in 16, and random topology commands.

1. Every round writes all changed pages, including those of replaced shards, so that the stored set
   is known; the next round deletes them one by one (commit "Apply topology commands in the
   coordinator's state machine"). Restores were exact, but a cutover costs up to three writes for each
   page, and the set of pages has no bound while cutovers continue. One seed had 374 untrimmed
   records after 400 appends, and the 20 seeds did not end within a minute.
2. A round skips the shards that were replaced before it began, and one range deletion removes a
   shard's pages. A round is then bounded by the live shards' pages. The same 20 seeds took 22 s,
   and the worst had 262 untrimmed records.

I first blamed the size of the test's manifests, and shrinking them did not help. The remaining long
rounds have another cause, which predates this work: a restarted coordinator begins its round again,
and the test restarts one far more often than a long round lasts. The test therefore asserts no
record count for this workload. It asserts that two rounds without a restart leave only the pages of
live shards.

The final design passed 500 seeds. Seven deliberate defects were run against 20 seeds:

| defect | failing seeds |
|---|---|
| The replay applies topology effects that the page reflects. | 20 |
| A round in progress drops the pages of a replaced shard. | 20 |
| The replay keeps a successor's loaded pages. | 20 |
| Pages are deleted at the first completed round, whenever it began. | 20 |
| A restore forgets the stored pages of replaced shards. | 20 |
| A running coordinator never deletes them. | 17 |
| The replay applies operations that the page reflects. | 0 |

The last appears to be harmless, since operations are set by key and evicted oldest first. The check
stays, so that correctness does not rest on that argument.

## Time on the event loop

`coordinator_benchmark --benchmark_filter='Cutover|Commit/48/2'`, alternating, on an AMD EPYC with
32 cores and a load average near 40, so the figures are noisy. They include validation.

| index of each page's entries | split, 20,000 entries that all straddle the cut | merge, 2 x 10,000 entries |
|---|---|---|
| one B-tree of (page, id) | 7.9, 9.7, 9.0 ms | 4.6, 3.7, 3.9 ms |
| a sorted vector for each page | 4.2, 4.3, 4.1 ms | 1.6, 1.4, 1.5 ms |

The profile showed random B-tree insertions as the largest cost. A successor's ids arrive in
ascending order, so with vectors each is an append. The records have 264 and 203 bytes. Most of
the remaining time copies the manifests. A real split should copy about half as much, since few parts
straddle the cut, so I did not move the work to another thread.

An ordinary commit may have become slower: over ten alternating runs its median was 3.8 us (3.2 to
5.5) with the B-tree and 4.7 us (3.8 to 8.7) with the vectors. At 10,000 commits a second the
difference would be 1% of a core, against 5 ms less for every commit that waits behind a split.

Replaced manifests are freed one for each record, so that a round after many splits does not free
them all in one event. That stall was estimated, not measured.

## One command for each record

A topology change shares its record with no registration and with no commit to its shard. That delays
such a commit by one append, once for each change. In return each rule is checked against exactly the
state that it changes: no evidence can come from an incarnation that ends in the same record, and no
commit can count a replica that is marked leaving in it.
