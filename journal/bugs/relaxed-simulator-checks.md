# Checks were relaxed beyond release 1

- **Found by:** an independent model reviewer of the tests.
- **Symptom:** None in the product. The simulators could not have noticed some faults of the current code.
- **Cause:** The exemptions for release 1 asked whether a process *may* run it, which holds for all until the
  finalize. The durability of acknowledgements went unchecked on every shard while any disk was mounted over.
  The mixed simulator's batches were cut from 30 events to 10 to save CPU time, and `recover` always got
  `--allow-absent`.
- **Fix:** Each exemption names the process, the request or the quarantine record of release 1;
  `docs/simulator.md` lists them. A node with a replaced disk counts as a holder only of what was durable on
  the lost one. The batches have 30 events again, and the model keeps each timeline sorted instead.
  `--allow-absent` follows only a refusal that names the faulty node.
- **Review:** An independent model reviewer confirmed the checks of read outages, purges, I/O errors in the
  quarantine, damage and `--allow-data-loss` in a recovery, the batch size, durability and duplicate processes.
  Another independent model reviewer read the later changes. It confirmed those checks again, the expiry check of
  backups, `--allow-absent`, the checks of `accept-loss` and of an unreadable entry's restore (changed after seeds 41,
  77, 1428 and 2029), and the added phase without holders. It also confirmed that backups now meet every fault.
  Later an independent model reviewer read 2a2b69b and d055428, and confirmed 2a2b69b. A torn quarantine entry is
  accepted after a move by release 1, or after any I/O error on that file's path, which is still wider than a failed
  sync. A damaged backup is accepted only if a release 1 node committed it or published a damaged file, and a
  coordinator ran release 1. For the published file, that now counts from the phase's start, not the backup's.
  It confirmed d055428 only in part. The change hides no omission: a restore may succeed beside a damaged file only
  if it counts every event of the intact backup. But the exemption holds if any coordinator ran release 1 during the
  restore, even if an upgraded one finished it, which is wider than the process that runs the older release.
  A later independent model reviewer narrowed it. A restore may end early only if a release 1 coordinator appended its
  outcome, and may ignore damage only if one appended its outcome or its counts. Seeds 1 to 200 pass.
- **Cost:** The mixed simulator's 200 seeds take more CPU time, about 20 minutes on a busy machine.
- **Tests:** `simulator_detects_no_segment_path_check`, and the required counters
  `before_finalize.disk.read_outage`, `before_finalize.recovery.log_rebuild_with_damage` and
  `recovery.absent_node_named`.
