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
  77, 1428 and 2029), and the added phase without holders. A torn quarantine entry is accepted after a move by
  release 1, and also on the current release if its disk has had any I/O error, which is wider than a failed sync.
  It also confirmed that backups now meet every fault. A damaged backup is accepted if any coordinator and any node
  ran release 1 meanwhile, even if upgraded ones did the work; `test_mixed_release_checks.py` covers those.
- **Cost:** The mixed simulator's 200 seeds take more CPU time, about 20 minutes on a busy machine.
- **Tests:** `simulator_detects_no_segment_path_check`, and the required counters
  `before_finalize.disk.read_outage`, `before_finalize.recovery.log_rebuild_with_damage` and
  `recovery.absent_node_named`.
