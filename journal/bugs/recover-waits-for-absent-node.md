# `recover` waited for an absent node at a needless cost

A model's review of the manual's limits found both. The tests are in `test_recover_absent.py`.

## Intact shards refused even `stale` reads

- **Cause:** It fenced all nodes, and only then found that one shard's damaged replicas needed their absent peer.
- **Fix:** It first fences and checks only the shards with an absent or emptied replica, and those that share a node with them. The
  wait and the refusal happen there. The survey that decides on the new log is unchanged, and follows.
- **Test:** `test_intact_shard_serves_stale_reads_while_recover_waits_for_another`.
- **Cost:** Those shards are checked twice. A loss in a shard whose replicas all answer is still found only after the fence.

## A repeated run needed `--allow-absent`

- **Cause:** Replicas count as current only if they have run since before the loss, and the first run had restarted them.
- **Fix:** The fencing request returns what the previous run had reported, and the node keeps that in memory until it registers
  or restarts. A file would prove nothing, since an old copy of the directory could have it.
- **Test:** `test_repeated_recover_does_without_the_same_absent_node`, `RecoverEvidenceTest`.
- **Limits:** The flag is still needed after an interruption while a node restarts or the new log is written, and with nodes of 4.0.
