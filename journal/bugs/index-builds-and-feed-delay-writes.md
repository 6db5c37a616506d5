# Index builds and feed consumers delayed writes

Found by the project's benchmarks; the memory by an independent model tester.

- **Symptom.** `index add` delayed writes by 4.3 s at 48 x 3, and many consumers raised their median severalfold. Sixteen builds took a node above 1 GiB.
- **Cause.** A build was paced only with the transfers, whose floor is a quarter of a core for each node, and its thread's priority counts only within
  its session. Pages of the feed were not paced. Each build had its own buffer.
- **Fix.** Both pause by the delay of the event loop while the node has writes, and field indexes take turns with their buffers. See [the design](../background-work.md).
  A purge that waits for such a build counts its pauses as progress, so that `erase --wait` reports no stall.
- **Cost.** On a busy machine a build takes about twice as long, and consumers catch up more slowly. Indexes that are added together use one core.
- **Test.** `BackgroundWorkTest`, `BackgroundPacerTest`, `test_concurrent_index_builds_have_bounded_memory`.
