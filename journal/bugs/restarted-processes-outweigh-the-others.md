# A roll on one machine delayed writes

Found by the project's benchmarks.

- **Symptom.** During a roll at 48 x 3 on one machine, writes waited for 0.4 to 1 s, most in the first batches and beside idle CPUs.
- **Cause.** Each `local` command starts its processes in a new session, and the kernel weighs all sessions equally. The processes that
  still shared the first one waited 7 to 30 times as long for a CPU as the restarted ones.
- **Fix.** In a cluster of 32 processes or more, each start gives every session its share of the weight. See [the measurements](../background-work.md#the-roll), none of which is at 48 x 3.
- **Cost.** A restarted process no longer has an advantage over other programs. Without `CAP_SYS_ADMIN`, a start can wait 100 ms for each session whose weight changes.
- **Test.** `test_restarted_process_of_a_large_cluster_gets_only_its_share_of_the_weight`, `SessionWeightsTest`.
