# Profile-guided optimization

## Problem

The [event loops' profile](event-loop-cost.md) is flat. A wake-up runs for 83 us on caches that other processes have
used since the last one, and no function of ours has 2% of that. So the cost is the number of cache lines and branches
that a request touches, and a compiler that knows the hot paths can lower both everywhere at once.

## Options

The variants ran in one cluster under the standard load, each on the nodes of every third to sixth shard. The figures
are the loops' CPU time against the same source without a profile. The standard error within a run is 0.3 to 0.4 points.

| variant | 48 x 3, quiet machine | 24 x 3, beside compilers | kept |
|---|---|---|---|
| **clang's instrumented profile, with split functions** | -6.7%, -7.0%, -7.1% | -7.1% | yes |
| and Ext-TSP block placement, `-fno-plt` and no frame pointers | -7.1%, -7.2%, -7.4% | | no: `perf` needs the frame pointers |
| and static libstdc++, Abseil, gRPC, LZ4 and Zstandard | | -8.3% | no: they would miss Debian's security updates |
| that, with ThinLTO | | 0.0, +5.4 and +2.7 points against the row above | no |

The runs with ThinLTO had an overloaded host. It enlarged the hot code from 1.1 to 1.8 MB, and its link took 6.5 CPU minutes.
BOLT was not tried, because its profile belongs to one binary.

## Design

- **The profile is committed**, 0.5 MB compressed. Training in each build would take a second compilation and a cluster,
  and no two builds would be equal. The price is that a function whose control flow has changed loses its profile until
  someone runs `benchmarks/update-profile`.
- **The training is not the measured load.** It runs `waybill bench`, whose generator shares no code with the independent
  driver, on 8 and 2 shards, with TLS, small batches, extra fields, queries, an export, CSV and duplicates.
- **Blocks with 99.9% of the counts are hot.** At the default of 99% the threshold was 23,624 executions, and the code of a commit ran
  about that often. Other values were not measured.
- **Untrained code is compiled as before.** `--sparse` omits the functions that never ran, which clang would otherwise mark as
  cold, and `-pgso=false` keeps it from optimizing rarely run blocks for size.

## Other paths

The micro-benchmarks' CPU time with the profile, against that without it: the best of three alternating runs, on a machine so busy
that the unchanged gzip library gave 0.83. So they exclude only a large loss.

| benchmark | trained | ratio |
|---|---|---|
| timelines; parsing NDJSON; rendering | yes | 0.64 to 0.86; 0.76; 0.85 |
| building and verifying parts | yes | 0.63 to 1.04 |
| merges | yes | 0.94 to 1.27; five more runs of the worst case gave 1.01 |
| aggregates and scans | similar queries | 0.72 to 1.12 |
| JSON arrays; UTF-16 CSV | no | 0.82; 0.93 |
