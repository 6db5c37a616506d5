# `local upgrade` stops a node that it cannot start again

- **Found by:** an independent model tester.
- **Symptom:** With a dangling `node.toml` symlink, `local upgrade` stopped `node-0` and failed. The node stayed down. The
  error names the file, and a repetition stops no further node.
- **Cause:** `RestartBatch` reads the file only at the start of the process, and `RevertExitedProcesses` gets the same error.
  Before cf398d9, the node started with the defaults.
- **Fix:** The command builds the spawn options of a batch, which reads the file, before it stops the batch.
- **Test:** `test_upgrade_stops_no_process_if_the_config_file_is_a_dangling_symlink`.
- **Unknown keys:** Another model tester showed that an unknown key still left a process down, because the previous binary refuses
  it too. The command now parses each server's whole command line, as the server does, before the stop
  (`test_upgrade_leaves_no_process_down_beside_an_unknown_config_key`). A key that only the target binary refuses still ends in a revert.
