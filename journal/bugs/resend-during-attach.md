# A resend during an attach was stored twice

- **Found:** An independent model tester, on real processes, with no fault.
- **Symptom:** The resend got `inserted`, every read had the event twice, and each merge that met both copies failed.
- **Cause:** One log record held a merge and an attach. `KeepMergeInputs` took every added entry above level 0 for a merge output, so a writer
  that had yet to fetch the attached part searched the merge's inputs in its place. The tie search and the fetch plan trusted the same list.
- **Fix:** `IsMergeOutput` decides by the insert versions, for this and for the indexes. [Existing duplicates](../duplicate-events.md) are removed.
- **Test:** `AttachBesideMergesTest`, and the mutation `attach_as_merge`. For existing duplicates: `PlantedDuplicatesTest`, `test_duplicate_events.py`.
- **Cost:** Such a resend waits for the fetch, or goes to another replica.
