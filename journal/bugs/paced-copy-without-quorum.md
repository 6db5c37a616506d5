# A copy stayed paced although a bad disk left no quorum

- **Found by:** an independent model tester.
- **Symptom:** With one replica healing and a second disk hung or full, writes failed for the whole
  paced copy. Killing that node helped.
- **Cause:** Donors counted each reachable, caught-up replica toward the quorum.
- **Fix:** They leave out a replica whose disk is full or fails its probe. Peers announce the latter in
  a field that earlier releases ignore.
- **Tests:** `SeedingTest.CopyIsNotPacedWhileFailedDisksLeaveNoQuorum`.
