# An expired insert hid the loss of an earlier one from `recover`

A review of the code found it, and a unit test reproduces it.

**Cause.** A coordinator [reports the last insert](recover-beside-two-old-copies.md) of each shard, and `recover`
skips one below the topology's cutoff. A manifest keeps such a part for 1.1 s, or until a backup has copied it. Nothing
then checked the unexpired inserts before it.

**Fix.** The coordinator reports the last unexpired insert.

**Test.** `ExpiredInsertDoesNotHideAnEarlierOneFromARecovery`.
