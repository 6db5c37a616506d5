# The file cache and the HTTP connections ignored the descriptor limit

**Symptom.** An independent model tester found that with a limit of 1,024, cached part files took
every descriptor, and the nodes failed for good.

**Cause.** Both limits were fixed at 4,096.

**Fix.** `FitToDescriptorLimit` reserves half of `RLIMIT_NOFILE`, at most 4,096, and gives each of
the two up to half of the rest.

**Cost.** Below 12,288 descriptors a node caches fewer files and accepts fewer connections.

**Test.** `test_node_stays_below_a_low_descriptor_limit`.
