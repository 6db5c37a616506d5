# A frozen backup file system blocked a node's restart

- **Found by:** an independent model tester.
- **Symptom:** During `fsfreeze` of the backup directory, a copying node did not return from `recover`.
- **Cause:** The node restarts with `execve`, which waits for every thread. No signal interrupts a write to a
  frozen file system. An exit would wait too, with the data directory locked.
- **Fix:** A node with backup jobs first stops its event loop and waits for its jobs. If only backup jobs remain,
  it destroys the node and runs a new one on a new event loop. A detached thread waits for the old jobs, which
  continue like those that have timed out. Later restarts count them too, which a second tester found missing.
- **Cost:** A restart during a backup takes 0.5 s longer if a backup job hangs, or up to 30 s beside another
  long job. After those 30 s it uses `execve`. An exit still waits for the thaw, which only the kernel could change.
- **Test:** `test_recover_restarts_a_node_that_writes_to_a_frozen_file_system`.
