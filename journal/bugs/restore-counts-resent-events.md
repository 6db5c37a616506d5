# A restore counted a client's events as its own

- **Found:** An independent model tester.
- **Symptom:** Without any interruption, `inserted` included up to 13 of 3,000 events that a client had sent first.
- **Cause:** An attach that lost to the resend counted as one with an unknown outcome, after which duplicates in empty days count as inserted.
- **Fix:** A conflict is final if the replica has seen every edit since it staged the parts, and none listed them.
- **Test:** `AttachTest.DelayedCommitLosesBesideResends`.
- **Cost:** A delayed copy of the commit can still win, if a merge removes the overlap before the rows are inserted. They then count as `duplicates`.
