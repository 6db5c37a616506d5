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

The gain was not measured: the machine was never free for a whole run. With stand-in steps, a failure
of each of the eight steps failed the run, and SIGTERM left no process behind. The cost is that a lint
error now shows at the end, and that the cluster tests share the cores with low-priority work.

Starting the longest cluster tests first was not done. pytest-xdist 3.1 gives each worker a run of
consecutive tests, so a sorted list would put all the long ones on one worker. The run now prints its
15 longest tests.
