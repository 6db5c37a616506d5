# `accept-loss` omitted the rows of a quarantine entry that a purge replaced

- **Found by:** an independent model tester, in 4 of 11 commands of one history run.
- **Symptom:** Beside `erase --wait`, the salvage failed with `No such file or directory`. The command exited with 1, and reads resumed without those rows.
- **Cause:** A purge writes an entry's other rows to a new entry, and deletes the old one. The salvage had listed the quarantine only once, and that error is final.
- **Fix:** If an entry has been deleted while it was read, the salvage lists the quarantine again, and reads the new entries.
- **Test:** `LostMergeTest.SalvageReadsTheReplacementsOfEntries`, which inserted 1 of 40 rows without the fix.
- **Cost:** One listing after each entry that has an error or unreadable rows.
