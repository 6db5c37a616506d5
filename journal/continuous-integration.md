# The gate

By release 3, `.ci/run` took 51 minutes, and once over 90. Four of eight submissions were refused. A review estimated
64,000 CPU seconds, so no schedule alone could reach 25 minutes on 32 cores.

## Less work

| change | evidence |
|---|---|
| Each layer precompiles all of its own headers | The server took about 1,000 CPU seconds without its last layer, `cli`, against the review's 3,850 for all of it on another day. A traced file spent 45% of its time on project headers. |
| clang-tidy 22, which skips system headers | Lint takes 136 s of wall time. The review measured a third of version 19's time. Four new checks are off. |
| Only release 3 is built, with the same precompiled headers | 63 s |
| The random runs, TSan and the expected failures move to `./waybill soak` | [The list](test-tiers.md) |

These did not pay, on three files with one run each:

- **One precompiled header of the standard library, Abseil, fmt and protobuf** saved 18 to 33%. Half of the rest was
  the project's own headers.
- **`-O1` or `-O0`** saved up to 25%. The front end dominates, and the tests would run slower.
- **ccache across working trees** hit almost only in each tree's first build, because most changes touch a message
  definition.

Unity builds were not tried: names in anonymous namespaces would collide as files change groups.

Compiling a layer's headers together found two types that were defined twice, `EtcdLeadership` and `PartCopy`. It also
costs something: a change of any header rebuilds its whole layer. CMake's generated list of headers keeps an old
modification time, which broke incremental builds after a new header, so the project writes that list itself.

## The schedule

The builds, lint and the C++ tests share the cores. The cluster tests follow alone, on 20 workers, longest first. Tests
that share a module's cluster stay on one worker. 1,229 of them took 8 minutes, of which the last 90 s were one long
test that had no saved duration yet.

An earlier run beside several builds, at a load average of up to 280, took 14 minutes. Of its 28 failures, 27 came
from a new cursor bug and from a checker that did not know the new order of exports, and one was a wait that the starved client exceeded.

## Two tests that failed by chance

The first whole run took 16 minutes, and failed two cluster tests that had passed before.

- **`test_seeding_never_finishes`** copied 1.6 to 2.4 MB more than the shard's size, where it allows 2.1, and failed
  3 of 8 runs. Release 3 had 0.6 to 1.4 MB. A resumable download wrote only whole disk blocks, so its last verified
  section was always incomplete on disk, and a restart fetched it again. It now writes that block too. The test is
  unchanged.
- **`test_member_that_is_ahead_of_the_resumed_ones_rejoins_as_a_learner`** failed 5 of about 350 runs. It waited for a
  log message, and could find that of the launcher's previous run. It then started the forked member too early, which
  shows a stall that is now a known issue. It waits for a new message.

## Release 2: overlapping the stages

`.ci/run` took 21 minutes on 32 cores, with every stage in sequence. The compilers, clang-tidy and
ctest use every core, while the cluster tests get four cores each and mostly wait.

| foreground | background, at nice 19 |
|---|---|
| build | |
| ctest | build the ASan and TSan servers, which the cluster tests need |
| cluster tests | lint, then build and run the sanitized tests |

There is one background chain, because each of its steps sizes its jobs by the free memory. The
sanitized tests come last, since some use real timers and should meet the fewest clusters.

The gain of the overlap was not measured by itself. With stand-in steps, a failure
of each of the eight steps failed the run, and SIGTERM left no process behind. The cost is that a lint
error now shows at the end, and that the cluster tests share the cores with low-priority work.

### The first whole run

On 32 cores that other builds shared, with most objects of the release build in ccache:

| stage | seconds |
|---|---|
| release build | 108 |
| ctest, while the ASan and TSan servers are built | 53, and 160 more for the servers |
| 556 cluster tests on 8 workers | 551 |
| lint, from the start of the cluster tests | 798 |
| build the sanitized tests, with a rebuild of most of the server (separate run) | 170 |
| sanitized tests (separate run) | 106 |

The cores were busy until the last stage, so the CPU time is the limit, and clang-tidy has the
largest share: 531 files at 20 to 40 s each.

- **The longest cluster tests first** was not done. They total 3,545 s, so a perfect order would save
  about 110 s of their 551, but they already end four minutes before lint.
- **clang-tidy's profile is flat.** Parsing is a fifth of its time, and each check traverses all
  headers. Three checks only repeat a compiler warning, which a sample file confirmed. Without them,
  one file took 17.1, 19.2 and 22.5 s instead of 18.7, 22.5 and 25.3 s.
- **The sanitized tests** need 928 s of CPU time, but took 106 s, because `storage_test` and one
  shard of `coordinator_test` ran alone at the end. They now have more shards.
- **Precompiled headers** are the next candidate, since most files are compiled three times. Not
  measured.

## ThreadSanitizer and TLS

A secured cluster produced 97 reports, all on coordinators and all inside OpenSSL calls of gRPC, whose
locks TSan cannot see. Many stacks end in `libcrypto`, so no suppression can select gRPC's calls
alone. Accesses from OpenSSL are therefore ignored; those of Waybill's own code are still checked.

## Twelve workers

With 20 workers, one run passed these tests, and the next two, on a host that withheld up to a fifth of the CPU time, reached a load average of 300
with a saturated disk. The load balancers' restarts then timed out, a cancellation came after its operation had ended, and the cluster with ASan fell to
a twentieth of its offered rate and stayed there. All passed when six ran at a time. The gate now has 12 workers, and no test changed. That
the cluster with ASan did not recover is probably [the repeated merges](long-flood.md). The late cancellation was
the harness's fault: it expected a 400 for a finished operation, which has always been a 200 with the final state. It now reads that state.

## Three smaller savings

- The scripted simulator tests share one precompiled header, and their mutations link the same objects instead of compiling 15 again.
- The simulator links tcmalloc: eight seeds took 7.9 and 8.1 CPU seconds instead of 9.1 and 9.4.
- The conda packages are installed beside Debian's.

Only the second was timed by itself. `-O0` would halve the compile time of a large sanitized unit test (7 to 9 s against 15 to 18), but the linker would then
give the libraries unoptimized inline functions, so it was not tried further. Without the fuzzer's instrumentation, or at `-O1`, nine sampled files compiled as slowly.

A fresh clone then took 23.7 minutes, on a machine that had the Debian packages; installing them had taken 1.5. The 1,520 cluster tests began
after 12 minutes. `./waybill soak` took 5.3 minutes more.
