# A restore that did not fit stopped all writes

- **Found:** By an independent model tester. 4.0.0 has it too.
- **Symptom:** A backup of 137 MiB was restored into replicas with 126 MiB free. Every write got a 429, also after a cancellation, and the operation named no cause.
- **Cause:** Attaches reserved their space like merges, which may use the reserve, and inserted rows stopped only when the clients' did.
- **Fix:** A restore leaves the margin that indexes leave. Its node checks its own disk before each part or batch. The coordinator, which knows all disks,
  runs the task only on a replica with that margin and only while two have it, and names the wait.
- **A gap in that fix:** Another tester gave the task's node a larger disk. The restore passed the others' margin of 64 MiB before their reports had stopped it.
  Within 4 GiB of the margin, the task no longer runs on the replica with clearly the most space, so its own check protects a quorum.
- **A bug of that fix:** That tester also killed the coordinator while it stopped a task. Its successor joined the task, and took "the task was stopped" for a
  final error. It is now retryable, except from a node of 4.0.
- **Rejected, by reasoning:** A refusal at the start: duplicates, filters and erasures make the size unknown. A failure: the restore would begin anew after the disks have grown.
- **Test:** `test_restore_disk_space.py`.
- **Cost:** A restore needs 80 MiB to 8 GiB of free space. One replica of three can still fill up. A coordinator of 4.0 names no cause, and does not check the other replicas.
- **Open:** A node of an earlier release does not check its disk. With four shards on three disks of 130 MiB, inserted rows and their merges passed the margin in one run of three,
  and writes were refused for some seconds.
