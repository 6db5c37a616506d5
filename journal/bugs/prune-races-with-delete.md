# A prune beside a deletion could leave no backup

- **Found by:** an independent model tester, by reading.
- **Symptom:** If the latest backup was deleted while `prune --keep 1` waited at its prompt, the prune deleted all others.
- **Cause:** It selects the backups before it takes the lock.
- **Fix:** It selects them again under the lock, and deletes nothing unless each confirmed one is still surplus.
- **Cost:** The latest backup's files are checked twice.
- **Test:** `PruneKeepsItsCountAfterAConcurrentDeletion`.
