# An entry that was purged on a full disk returned

**Symptom.** An independent model tester found that the entry was back after a restart.

**Cause.** Its record shared a segment with a live part that had no space to leave, and the purge
continued after its wait.

**Fix.** The purge overwrites the header of such a record in place.

**Cost.** None.

**Test.** `PartThatIsPurgedOnAFullDiskStaysGoneAfterARestart`.
