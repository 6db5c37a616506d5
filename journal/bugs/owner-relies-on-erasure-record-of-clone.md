# A backup relied on a clone's erasure record

Found by an independent model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| After the documented undo of a clone's record, a restore returned events that the owner had erased too. | The owner counted the rows of that record as recorded. | It records them itself. A foreign record's name has another checksum seed, so the two never share markers. | `OwnersErasureOutlivesTheUndoOfAnEqualForeignRecord` |
| A record arrived during a backup, and the committing node crashed. The backup was `done`, and its restore omitted 10 of 100 events. | The commit marked the record as disputed and failed. Its repetition took the mark for one from the backup's start. | The commit removes the backup's lock before it writes the mark. | `RepeatedCommitListsNoRecordThatArrivedDuringTheBackup` |

It costs one listing of `erasures/` for each hash range that has erasures.
