# Five small faults of the store

**Symptom.** A model reviewer read that the quarantine renamed a file without syncing it, that a
halting node changed the modes of another node's files, that a node without replicas kept old rows
in its spare segments, that a missing `sync_file_range` failed every large merge, and that a start
after a plain kill warned of lost parts.

**Cause.** The sync was missing, the modes were restricted before the registration, nothing
overwrites an idle spare, every error of that call counted as a failed write, and a replica journals
a commit before it has fetched the part.

**Fix.** The file is synced, the modes follow the registration, the last release removes the used
segments, an unsupported call is skipped, and the message states both explanations at the level
`info`.

**Cost.** One more sync for each quarantined file.

**Test.** `UnsyncedFileKeepsItsBytesInTheQuarantine`, `test_halted_node_changes_no_mode`,
`test_forgotten_node_has_deleted_its_parts`, `WritesWithoutSyncFileRange`. The message has none.
