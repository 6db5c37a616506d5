# `local start` took an unreadable configuration file for an absent one

- **Found:** By an independent model tester, who injected EIO into the command.
- **Symptom:** The command exited with 0. The node ran without `node.toml`, or with `--backup-root=/` in spite of it.
- **Cause:** The file was checked and read several times, and each error meant "absent".
- **Fix:** It is read once, and any error but "not found" fails the command.
- **Test:** `test_start_fails_if_it_cannot_read_the_config_file`.
- **Dangling symlinks:** Another independent model tester showed that one also gives "not found". The same mistake
  made `local up` replace a linked `cluster.json` with a new cluster's, and the commands skip a linked admin key.
  `OpenFileDescriptor` now gives a dangling symlink another error
  (`test_start_fails_if_the_config_file_is_a_dangling_symlink`, `test_up_does_not_replace_a_layout_that_is_a_dangling_symlink`).
