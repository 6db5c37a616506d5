# Seeding ignored the commits that it delayed

- **Found:** A benchmark of 20 GB on one virtual disk.
- **Symptom:** The worst 10 s ack p99 rose from 10 to 143 ms.
- **Cause:** etcd's syncs waited behind the copies, and no donor's pacer saw them.
- **Fix:** The pacer [also compares the latency of commits](../background-work.md#seeding-on-a-shared-disk) with its steady value.
- **Test:** `SeedingBesideLogTest`, and `TransferPacerTest.RarelyExceedsTheLimitOfEtcdsDisk`. The benchmark was not repeated.
- **Cost:** If commits become slow for another reason, transfers, backups and index builds run at `min_transfer_rate` until a probe shows that, after about 30 s.
