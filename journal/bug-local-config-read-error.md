# `local start` took an unreadable configuration file for an absent one

- **Found:** By an independent model tester, who injected EIO into the command.
- **Symptom:** The command exited with 0. The node ran without `node.toml`, or with `--backup-root=/` in spite of it.
- **Cause:** The file was checked and read several times, and each error meant "absent".
- **Fix:** It is read once, and any error but "not found" fails the command.
- **Test:** `test_start_fails_if_it_cannot_read_the_config_file`.
- **Open:** Another independent model tester showed that a dangling symlink also gives "not found"
  (`test_start_fails_if_the_config_file_is_a_dangling_symlink`). No fix was tried, for lack of time. `lstat` would
  distinguish it from an absent file.
