# `verify` never ended behind a hung disk

**Symptom.** An independent model tester found that it printed the same progress line for 140 s, and
named no node.

**Cause.** The listing and the reads of a verification had no deadline.

**Fix.** A replica fails its verification once one of them has taken 60 s.

**Cost.** None.

**Test.** `VerificationFailsBehindAHungDisk`.
