# Overlapping the stages of CI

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

## The first whole run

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
