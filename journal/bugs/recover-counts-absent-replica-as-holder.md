# `recover` counted an absent replica as the holder of a part that had never committed

- **Found by:** the simulator, and a model's review of the manual's limits.
- **Symptom:** Beside an absent replica, a part with one copy may have had two holders. So an uncommitted one whose copy was destroyed during `recover` stayed
  pending until `accept-loss`. Before finalize, an old damaged quarantine entry needed `--allow-data-loss`.
- **Cause:** Only the replicas' disks were asked, and they look the same if the part had committed.
- **Fix:** A coordinator knows each commit that it has confirmed. If all have run since before the loss, the shard was confirmed, and the newest journal lists
  the last insert of each, no unlisted part was acknowledged. The absent replica then counts as no holder. The part's readable rows are still inserted.
- **Test:** `test_running_coordinators_show_that_a_destroyed_part_has_not_committed`,
  `test_unfinalized_recover_ignores_a_damaged_quarantine_entry_beside_an_absent_node`, `PartCensusTest`.
- **Cost:** None measured. A coordinator of 4.0 gives no such proof.

## Open

| case | why |
|---|---|
| Both symptoms, if a coordinator has restarted (`test_known_issues_pending_parts.py`). In any version, so does an unreadable part that a node has quarantined as `unknown` (seed 910332, 1 of 400). | Only the absent replica's journal could decide, and its registration replaces it. A pending part would also have to record which replica was absent, which 4.0 drops. |
| A listed part is destroyed during `recover`, and only the absent holder's merge output has its rows (`test_recover_uses_the_merge_output_of_the_absent_holder`). | A quarantined output names no inputs. A search of its rows for the lost part's count and digest would be a proof; it was not tried. `--allow-data-loss` loses nothing there. That test also passes by chance, on 4.0 too. So `FailsIfTheOnlyCopiesAreRemovedAfterTheSurvey` keeps its branch with that flag. |
| The same after a power loss of release 1 nodes. | Their disks equal those after the deletion of a part file. |
| Before finalize, the shard waits if the only holder of a pending part dies. | That node is one of the restoring replicas, and may have the only copy of acknowledged events. `--force` replaces it. |
