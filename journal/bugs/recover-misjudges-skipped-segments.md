# `recover` misjudged a node with skipped segments

- **Found by:** an independent model tester (the refusal), and a lead from a code review (the missed loss).
- **Symptom:** A node with a [skipped segment](damaged-inode.md) was never intact, so `recover` asked for
  `--allow-data-loss` beside an absent replica. A node with only markers left in `segments/` counted as intact.
- **Cause:** The survey tested only whether the directory could be listed and had any entry.
- **Fix:** It requires an accessible segment file. A marker holds the incarnation that wrote it. The segment's records
  committed before that, so a journal that has reached it lists their rows, and the census checks those. With an older
  journal or an unreadable marker, the node is not intact, as before.
- **Test:** `test_recover_trusts_a_verified_node_with_a_skipped_segment`,
  `test_recover_distrusts_a_node_with_lost_and_skipped_segments`.
