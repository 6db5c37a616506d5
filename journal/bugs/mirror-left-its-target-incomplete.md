# A mirror called an incomplete target current

Found by an independent model tester.

- **Symptom.** Without `--partition`, it continued a partition's cursor and copied half of the events. The documented repair, deleting the cursor file, was undone by the next page.
- **Cause.** The source keeps a cursor's partition if the request has none, and each page created the file anew.
- **Fix.** It always names its partition. It exchanges the file with `renameat2`, which fails once the file is deleted, and then starts from the oldest change. A check before the write would miss the deletions during its sync.
- **Cost.** Two more directory operations for each page.
- **Test.** `test_mirror_keeps_its_target_whole`.
