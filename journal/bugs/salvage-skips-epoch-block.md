# Salvage skipped a block with an event at the Unix epoch

**Symptom.** An independent model tester found that one such event hid 64 intact ones in a part with
a damaged trailer, which `purge` then deleted.

**Cause.** The search refused every block entry whose earliest time was 0 or -1, as a sign of
overwritten bytes.

**Fix.** That is ambiguous only in format 1, and only if the latest time is the same. Such a block
now counts as unreadable.

**Cost.** None.

**Test.** `FindsABlockThatStartsAtTheUnixEpoch`.
