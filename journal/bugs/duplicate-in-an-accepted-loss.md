# A resend was acknowledged as a duplicate of a lost event

- **Found:** An independent model tester, with simulator seed 201177, one of about 2,000. All three copies of a part were destroyed.
- **Cause:** The resend matched its event in that part's merge inputs, and waited for two holders. `accept-loss` then removed the part,
  so no replica lacked a listed part, and each voted as a holder. The event depended on the salvage.
- **Fix:** A replica whose shard has accepted a loss since the duplicate check does not vote, and the gateway repeats the write. The writer
  also compares its first check, because a repeated one does not examine the earlier duplicates again. The loss's version is
  the feed's start version, so `accept-loss` [is refused before finalize](accept-loss-before-finalize.md).
- **Test:** That seed, and the mutation `no_loss_check`, which it must detect. Only that seed has shown the bug.
