# A read error of the configuration stopped a server for good

Found by a model's audit.

- **Symptom.** After EIO on `--config`, a server exited with 2, which its systemd unit does not restart.
- **Cause.** Every failure of that file was a usage error.
- **Fix.** A failed open or read exits with 1. A missing or invalid file still exits with 2.
- **Test.** `test_unreadable_config_file_is_no_usage_error`.
