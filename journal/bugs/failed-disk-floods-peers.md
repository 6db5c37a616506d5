# A node with a failed disk flooded its peers with fetches

**Symptom.** An independent model tester found that a follower whose file system had become read-only
received up to 115 times the ingest rate, which raised the median acknowledgement from 25 to over 85 ms.

**Cause.** It fetched each missing part, failed to store it, and repeated that after 50 ms.

**Fix.** While the disk probe fails, each transfer first waits up to 5 s, and occupies its slot.

**Cost.** None for a working disk.

**Test.** `FailedDiskDoesNotFloodTheDonors`.
