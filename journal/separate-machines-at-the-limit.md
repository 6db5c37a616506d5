# Separate machines at the limit

## Questions

On one machine all nodes share the processors, so it cannot answer these for 48 x 3:

1. Does the [priority of live writes](cpu-shortage.md) pause or refuse lookups on noisy separate machines under the standard load? How long does an event loop wait
   on the run queue for each time slice there, and at the peak?
2. How does the standard load compare with release 4, and with a bare echo from 48 machines?
3. Does peak season hold through a rack's failure, on saturated machines and with CPU time to spare? Where does its time go?
4. What does twice the standard load do to the median?

## Method

Each of 144 nodes had a virtual machine; three control hosts had 8 vCPUs, and twelve drivers 5 or 6. The network was tunnelled through a process on each machine, with a round trip of at least 2 to 3 ms.
Processors differ by up to a factor of two. **The hosts withheld 28 to 69 cores from the servers**, and about half of its time from the worst machine of each run. So compare only rows of one set of machines.

| set | vCPUs of a node | design | seconds of the standard load; of twice that |
|---|---|---|---|
| A | 2 | first: "Prototype pauses for lookups and backfills, and admission by age". All pauses start at a wait of 0.2 ms for each slice. | 25; 12 |
| A | 2 | second: a build shortly before "Let backfills and lookups yield to live writes on contended CPUs", with a stale compiler profile. Lookups pause from 1 ms until below 0.2; backfills also from a live latency of 150 ms. | 25; 12 |
| B | 4 | final: "Pause lookups only from 300 ms on" | 10; none |
| C | 2 | final | 15; 8, in two runs |

Each design alternated three times with release 4 (4a45256b), and the rows are in that order. Each run is a new cluster with default settings: a preload and a warm-up of 31 s in all, the standard load, twice that, and the peak.
One control host of set A was replaced after the fourth run, to no effect. One run on set B, of the second design, was stopped unfinished when the final one was ready.

The peak is 36 s of twice the standard load, and an equal backlog that is three hours old and of which a third is stored. The appender's rack is killed for the middle 12 s, and the drivers avoid it.
The backlog has at most 384 batches in flight. Drivers retry at once, then with a short backoff, and ignore `Retry-After`. Percentiles are over all drivers; times are in ms, from the intended send.

**In all 24 runs every answer was right, no request failed, and the final count was exact.**

## The run queue, and lookups

The main thread's wait for each time slice, as each node's mean in a phase: median / p90 / highest of the 144. The first run of each set:

| | standard load | peak |
|---|---|---|
| A | 0.046 / 0.145 / 0.31 | 0.071 / 0.168 / 0.38 |
| B | 0.009 / 0.041 / 0.19 | 0.019 / 0.066 / 0.28 |
| C | 0.034 / 0.094 / 0.26 | 0.061 / 0.120 / 0.30 |

**The wait follows what a host withholds, and hardly tells the peak from the standard load.** On set A, 7% of the intervals of 250 ms were above 0.2 at the standard load, and 11% at the peak; 0.1% and 0.5% were above 1.
The highest mean of any phase was 0.93.

- **The first design refused 0.3 to 0.5% of the lookups at the standard load**, while the median machine was 60% idle. In one run, two gateways that lost half of their time made 60% of the refusals.
  A live batch takes 50 to 80 here anyway, so the wait alone decided. At the peak a gateway's wait was below the threshold nine tenths of the time, so the backlog hardly paused, and live writes gained nothing.
- **The second still refused 0.1 to 0.3%.** A disturbed machine passes 1 ms once, and then stays above 0.2. A lookup waits up to 1 s before its refusal, so in one run at twice the load the p99 was 1,073.
- **The final design refused none in five of six runs**, and 374, or 0.08%, in the other; release 4 refused none in its six. It ran on quieter machines than the first two designs, where release 4 had refused up to 378.

## The standard load

The echo sends 5 KB to 48 fixed nodes' machines beside the load, and waits for all. Cores count nodes, coordinators and etcd.

| set | | ack p50 / p99 / longest | lookup p50 / p99 | lookups refused | echo p50 / p99 | cores | withheld |
|---|---|---|---|---|---|---|---|
| A | first | 79 / 261 / 539 | 5.7 / 88 | 2,543 | 21 / 119 | 20.8 | 46 |
| A | release 4 | 56 / 181 / 680 | 5.9 / 60 | 0 | 22 / 100 | 20.1 | 43 |
| A | first | 70 / 236 / 532 | 6.1 / 152 | 3,788 | 23 / 164 | 21.5 | 46 |
| A | release 4 | 88 / 516 / 2,040 | 7.6 / 155 | 5 | 40 / 565 | 20.7 | 56 |
| A | first | 76 / 223 / 1,504 | 6.8 / 140 | 3,597 | 33 / 322 | 21.8 | 55 |
| A | release 4 | 66 / 217 / 2,049 | 5.7 / 62 | 378 | 28 / 610 | 20.1 | 46 |
| A | second | 70 / 293 / 881 | 7.1 / 157 | 1,887 | 26 / 183 | 21.7 | 49 |
| A | release 4 | 108 / 391 / 1,460 | 9.3 / 97 | 225 | 35 / 217 | 21.2 | 69 |
| A | second | 53 / 635 / 3,344 | 6.1 / 289 | 717 | 21 / 169 | 21.3 | 41 |
| A | release 4 | 71 / 668 / 925 | 7.6 / 77 | 10 | 27 / 225 | 21.0 | 52 |
| A | second | 55 / 209 / 1,924 | 6.1 / 86 | 1,723 | 24 / 136 | 20.9 | 45 |
| A | release 4 | 59 / 154 / 996 | 5.7 / 45 | 0 | 21 / 287 | 20.0 | 36 |
| B | **final** | 53 / 635 / 1,079 | 5.3 / 134 | 0 | 26 / 352 | 20.5 | 46 |
| B | release 4 | 51 / 725 / 1,604 | 4.8 / 120 | 0 | 15 / 192 | 19.6 | 35 |
| B | **final** | 45 / 688 / 1,343 | 4.6 / 117 | 0 | 12 / 297 | 19.8 | 30 |
| B | release 4 | 42 / 416 / 722 | 5 / 99 | 0 | 14 / 234 | 19.4 | 31 |
| B | **final** | 43 / 160 / 277 | 4.4 / 42 | 0 | 12 / 71 | 19.7 | 31 |
| B | release 4 | 48 / 195 / 385 | 4.5 / 56 | 0 | 11 / 113 | 19.2 | 28 |
| C | **final** | 44 / 167 / 431 | 4.8 / 42 | 0 | 13 / 104 | 19.6 | 31 |
| C | release 4 | 53 / 291 / 453 | 5.3 / 47 | 0 | 19 / 86 | 20.0 | 38 |
| C | **final** | 48 / 161 / 320 | 5.4 / 40 | 0 | 16 / 83 | 20.5 | 39 |
| C | release 4 | 60 / 424 / 628 | 5.4 / 36 | 0 | 16 / 105 | 19.9 | 36 |
| C | **final** | 65 / 223 / 845 | 5.9 / 68 | 374 | 17 / 58 | 20.7 | 44 |
| C | release 4 | 56 / 170 / 634 | 5.4 / 42 | 0 | 17 / 82 | 19.9 | 36 |

**The two are equal within the noise, and both miss a median of 34**: the final design had 43 to 65, and release 4 had 42 to 60. The final design's p99 was 1.6, 1.9 and 3.8 times the echo's on set C, and 1.8 to 2.3 times on set B, where a starved driver set both. The bound is 2.

## Twice the standard load

| set | | ack p50 / p99 / longest | p50, of the standard load's | lookup p50 / p99 | lookups refused | cores | withheld |
|---|---|---|---|---|---|---|---|
| A | first | 113 / 313 / 1,023 | 1.44 | 5.9 / 106 | 3,449 | 28.5 | 46 |
| A | release 4 | 128 / 557 / 932 | 2.28 | 9 / 109 | 46 | 30.3 | 59 |
| A | first | 104 / 283 / 679 | 1.49 | 6 / 1,032 | 8,803 | 30.2 | 46 |
| A | release 4 | 77 / 342 / 1,760 | 0.88 | 5.8 / 104 | 276 | 29.2 | 43 |
| A | first | 115 / 639 / 2,339 | 1.51 | 5.5 / 1,090 | 13,986 | 30.3 | 47 |
| A | release 4 | 101 / 258 / 1,302 | 1.54 | 5 / 63 | 228 | 28.6 | 40 |
| A | second | 98 / 774 / 1,757 | 1.41 | 8.9 / 1,073 | 12,445 | 31.4 | 51 |
| A | release 4 | 98 / 379 / 1,202 | 0.91 | 6.9 / 104 | 593 | 30.1 | 55 |
| A | second | 134 / 532 / 1,709 | 2.54 | 10 / 451 | 6,460 | 30.8 | 58 |
| A | release 4 | 124 / 766 / 1,122 | 1.75 | 8.3 / 175 | 105 | 29.8 | 54 |
| A | second | 107 / 424 / 543 | 1.95 | 6 / 114 | 3,686 | 30.7 | 46 |
| A | release 4 | 215 / 815 / 2,382 | 3.65 | 8.3 / 498 | 723 | 30.2 | 60 |
| C | **final** | 90 / 408 / 861 | 2.02 | 4.9 / 95 | 0 | 29.2 | 35 |
| C | release 4 | 99 / 553 / 977 | 1.86 | 7.1 / 155 | 5 | 30.4 | 47 |
| C | **final** | 90 / 369 / 679 | 1.88 | 5.8 / 102 | 53 | 30.5 | 41 |
| C | release 4 | 103 / 268 / 528 | 1.70 | 5.7 / 50 | 0 | 29.3 | 37 |

**Both miss the bound of 1.5**: 1.9 and 2.0 times for the final design, and 1.7 and 1.9 for release 4. The standard load bypasses the relays, and twice that uses them. On set A the noise exceeds the effect.

## Peak season

The live rate is the share acknowledged within the 36 s. The backlog's share is its rate until its last batch, and then the part acknowledged within the 36 s. Every run answered over 99.7% of its 60,000 lookups a second within the 36 s.

| set | | live rate | live p50 / p99 / longest | live retries | lookup p50 / p99 | lookups refused | backlog's share | its retries | withheld |
|---|---|---|---|---|---|---|---|---|---|
| A | first | 0.99 | 537 / 10,551 / 15,243 | 54,831 | 10.2 / 1,180 | 141,110 | 0.81; 0.50 | 10,929 | 51 |
| A | release 4 | 1.00 | 315 / 2,802 / 7,430 | 13,671 | 8 / 684 | 12,265 | 0.94; 0.80 | 4,714 | 42 |
| A | first | 0.98 | 289 / 4,227 / 7,260 | 15,452 | 9.2 / 1,262 | 86,473 | 0.87; 0.74 | 6,499 | 41 |
| A | release 4 | 0.99 | 348 / 4,227 / 9,949 | 17,488 | 9 / 229 | 12,788 | 0.88; 0.67 | 5,773 | 45 |
| A | first | 0.99 | 672 / 12,780 / 20,190 | 61,572 | 12.5 / 1,942 | 109,888 | 0.80; 0.43 | 11,575 | 50 |
| A | release 4 | 0.86 | 1,655 / 22,020 / 27,999 | 121,813 | 11.2 / 418 | 26,623 | 0.71; 0.40 | 9,349 | 48 |
| A | second | 0.99 | 244 / 1,212 / 2,057 | 158 | 8.8 / 1,106 | 98,801 | 0.71; 0.58 | 78,353 | 45 |
| A | release 4 | 0.99 | 537 / 11,796 / 17,299 | 56,804 | 9.7 / 440 | 26,209 | 0.80; 0.53 | 7,166 | 49 |
| A | second | 0.99 | 274 / 2,752 / 6,249 | 6,280 | 9.2 / 1,130 | 103,501 | 0.77; 0.53 | 59,661 | 40 |
| A | release 4 | 0.98 | 557 / 10,617 / 16,518 | 43,696 | 8.7 / 704 | 30,965 | 0.78; 0.52 | 6,858 | 43 |
| A | second | 0.99 | 297 / 4,358 / 9,427 | 13,726 | 10 / 1,393 | 72,720 | 0.80; 0.53 | 53,940 | 43 |
| A | release 4 | 0.97 | 1,024 / 18,088 / 23,160 | 97,125 | 9.9 / 444 | 19,648 | 0.79; 0.44 | 8,328 | 45 |
| B | **final** | 0.99 | 159 / 1,032 / 3,341 | 18 | 7 / 946 | 3,727 | 0.97; 0.91 | 24,055 | 46 |
| B | release 4 | 1.00 | 119 / 1,024 / 3,081 | 9 | 6.1 / 823 | 1,189 | 0.99; 0.96 | 10 | 41 |
| B | **final** | 1.00 | 98 / 1,036 / 3,332 | 10 | 5.7 / 1,016 | 259 | 0.99; 0.98 | 5,405 | 32 |
| B | release 4 | 1.00 | 100 / 938 / 3,228 | 11 | 6 / 713 | 336 | 0.99; 0.98 | 12 | 34 |
| B | **final** | 1.00 | 139 / 905 / 1,885 | 0 | 6.6 / 249 | 1,729 | 0.98; 0.96 | 19,358 | 35 |
| B | release 4 | 1.00 | 110 / 463 / 1,218 | 0 | 6 / 104 | 28 | 1.00; 1.00 | 0 | 35 |
| C | **final** | 1.00 | 213 / 1,172 / 3,915 | 735 | 7.6 / 451 | 25,376 | 0.92; 0.71 | 49,476 | 31 |
| C | release 4 | 0.99 | 264 / 1,638 / 4,372 | 3,363 | 8.7 / 315 | 10,456 | 0.94; 0.83 | 2,212 | 37 |
| C | **final** | 0.99 | 224 / 1,638 / 4,359 | 1,567 | 9 / 313 | 24,269 | 0.93; 0.76 | 47,855 | 36 |
| C | release 4 | 1.00 | 205 / 795 / 2,298 | 10 | 7.9 / 157 | 6,929 | 1.00; 0.99 | 18 | 34 |
| C | **final** | 1.00 | 218 / 5,046 / 9,637 | 15,080 | 8 / 442 | 23,593 | 0.90; 0.68 | 24,894 | 36 |
| C | release 4 | 0.99 | 291 / 3,162 / 7,982 | 10,958 | 8.6 / 332 | 21,490 | 0.93; 0.75 | 4,089 | 36 |

**Saturated, the live load keeps its rate, but the longest wait is 18 to 44 times the median with the final design, against a bound of 3.** The comparison depends on the machines:

- **On set A, where release 4 fell behind for good, the second design cut the longest wait from 17 to 23 s to 2 to 9 s.** The final design has the same pause of backfills by latency, but did not run on those machines.
- **On set C it gained nothing**: 3.9, 4.4 and 9.6 s against 4.4, 2.3 and 8.0. It was worse in two pairs of three, and in all three its lookups' p99 was higher and its backlog slower.
  Release 4's own runs on set A range from 7 to 28 s, so three pairs resolve only a large difference.

**With CPU time to spare (B), the final design gains nothing and costs a little, and both miss the bounds** of 500 ms and of twice the standard load's p99. In five of the runs one driver was starved; in the first two it lost 3.5 of its 6 cores, and dispatched a second late. Without it:

| B, live p50 / p99 / longest | first | second | third |
|---|---|---|---|
| final | 148 / 709 / 1,198 | 94 / 541 / 692 | 131 / 508 / 933 |
| release 4 | 111 / 684 / 1,029 | 95 / 354 / 686 | 110 / 463 / 1,218, with all drivers |

The median driver's p99 at the standard load was 88 to 162. Live batches pass 150 ms here without any shortage, so backfills pause and are refused 5,000 to 24,000 times. Whether those repeated uploads cause the higher p99 was not tested.

## Where the time goes at the peak

The final design's first run on set C, which is its best. The binaries have no trace, so a commit's stages are each writer's mean in 12 s: that of the median writer / of the 90th percentile / of the slowest. They are not the tail of one batch.
The limit for a direct write is 17, [as counted before](time-budget.md#the-limit); a relay adds two round trips, so about 21. **The median of 213 is ten times that.**

| | before the failure | without the rack | after its return | it is |
|---|---|---|---|---|
| batches a second, of 2,008 | 1,999 | 1,375 | 1,770 | |
| check for duplicates | 0.4 / 0.5 / 1.9 | 0.3 / 0.9 / 5.1 | 0.7 / 1.8 / 14 | computing, and waiting for a CPU |
| until the next group | 1.4 / 2.8 / 5.3 | 1.7 / 4.3 / 15 | 1.7 / 3.5 / 6.2 | waiting |
| encoding | 0.2 / 0.3 / 0.6 | 0.2 / 0.4 / 2.1 | 0.2 / 0.4 / 1.7 | computing |
| two replicas sync | 3.9 / 5.7 / 18 | 7 / 21 / **62** | 4.7 / 7.9 / 42 | a mean of 2.5 to 3.4 on a disk; sending; the follower's stalls |
| relay, appender and etcd | 22 / 31 / 34 | 32 / 53 / 56 | 24 / 48 / 70 | sending and waiting; 11 at the standard load, without relays |
| the whole commit | 29 / 40 / 54 | 43 / 71 / 131 | 33 / 66 / 133 | |
| a batch at its gateway after its upload, backlog included: mean; share above 500 | 158; 3% | 332; 13% | 243; 1% | |
| that mean, less the slowest writer's commit | **104** | **201** | **110** | through the relay in both directions, and the slowest of 48; not resolved further |

Without the rack, in cores:

| mean machine | Waybill | tunnel and kernel | withheld | idle | event loop: running; runnable but waiting |
|---|---|---|---|---|---|
| relay, of 2 | 0.38 | 0.80 | 0.30 | 0.52 | 0.34; **0.34** |
| the busiest relay | 0.47 | 0.91 | 0.37 | 0.26 | 0.41; **0.46** |
| writer, of 2 | 0.36 | 0.65 | 0.10 | 0.88 | 0.32; 0.17 |
| follower, of 2 | 0.27 | 0.56 | 0.33 | 0.84 | 0.22; 0.18 |
| appender's host, of 8; etcd is in the second column | 0.34 | 1.48 | 0.61 | 5.6 | 0.29; 0.02 |

### Why the last were last

- **Their only remaining follower was on a disturbed host.** The two slowest writers without the rack took 62 and 57 for a sync, and their followers lost 1.0 and 1.1 of 2 cores. With three replicas the other follower hides that.
- **They were relays too.** The slowest writer of each third was also the busiest relay. Its loop was running or runnable for 80 to 89% of the time, beside a tunnel and kernel that took up to twice its CPU time.

## What stands in the way

- **"Saturated" means six relays and a few followers; the median machine was half idle.** With 4 vCPUs a relay's loop waited 0.12 cores instead of 0.34, and the longest wait of the drivers that kept up was 0.7 to 1.2 s. Relays that are neither writers nor gateways, or more of them, were not tried.
- **Without a rack, a commit needs both remaining replicas**, so it runs at the pace of the most disturbed of 96 machines. On set A the cluster then saved 1.1 to 1.4 million events/s with the second design, of which the live load needs 1.0.
  Its longest waits built up in those 12 s, and ended with them.
- **A paused backlog is refused, and returns at once.** Release 4's write limits fell to 0.3 MiB in one such run, and the second design's stayed near 4.6. But the final design's backlog was retried 25,000 to 49,000 times on set C, for 36,000 batches, and release 4's at most 4,100 times.
- **The standard load** is bound by [round trips in series and the stalls of 48 writers](time-budget.md#what-stands-in-the-way), as before.
