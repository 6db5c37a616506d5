# A backup to a tmpfs killed every replica

Found in a benchmark, as a node that stopped answering.

- **Symptom.** With 300 MiB for each node and a shard of 400 MB, the kernel killed the three replicas one after the other, within 9 s.
- **Cause.** The files of a tmpfs count as the memory of the cgroup that wrote them, and cannot be reclaimed. After each kill the task moved to the next replica.
- **Fix.** Every 4 MiB, a node that writes to a tmpfs compares the unreclaimable memory of its cgroups with their limits. Above three quarters the backup fails, and names the cause.
- **Cost.** One `statfs` for each 4 MiB of a backup in a directory. Without a cgroup limit, only the size of the tmpfs protects the machine.
- **Test.** `test_backup_to_a_tmpfs_fails_before_it_exhausts_the_memory`.
