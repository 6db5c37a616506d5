# `local upgrade` stops a node that it cannot start again

- **Found by:** an independent model tester.
- **Symptom:** With a dangling `node.toml` symlink, `local upgrade` stopped `node-0` and failed. The node stayed down. The
  error names the file, and a repetition stops no further node.
- **Cause:** `RestartBatch` reads the file only at the start of the process, and `RevertExitedProcesses` gets the same error.
  Before cf398d9, the node started with the defaults.
- **Fix:** The command builds the spawn options of a batch, which reads the file, before it stops the batch.
- **Test:** `test_upgrade_stops_no_process_if_the_config_file_is_a_dangling_symlink`.
- **Open:** Another model tester showed that an unknown key still leaves a process down, because the command only parses the
  file (`test_upgrade_leaves_no_process_down_beside_an_unknown_config_key`). No fix was tried, for lack of time.
