# `prune` deleted files that it had to keep

- **Found by:** an independent model tester.
- **Symptom:** It damaged a kept backup after one I/O error, deleted the intact backups although the
  latest had a truncated descriptor, deleted an operator's files, and kept eight backups for `--keep
  010`. By reading, it also needed a free block.
- **Cause:** It used the lenient loader of restores, matched only suffixes, and CLI11 reads a leading
  zero as octal.
- **Fix:** Only an absent or damaged descriptor is rebuilt, and then every manifest of that name stays.
  Any other error deletes nothing. Names match in full. Every integer argument is decimal. On a full
  disk the lock is a file.
- **Cost:** None.
- **Test:** `BackupDeletionTest`, `test_prune_reads_its_count_as_decimal`.
