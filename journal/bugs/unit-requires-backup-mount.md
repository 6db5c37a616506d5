# The manual's unit made every node depend on the backup's mount

- **Found:** By an independent model tester, by reading.
- **Cause:** One drop-in served for data and backup directories. `RequiresMountsFor` stops a unit with its mount, and starts none
  without it. All nodes share that mount.
- **Fix:** The drop-in requires only the data directory. The backup's path has the prefix `-`, with which systemd ignores a missing one.
- **Test:** None; the tests run no systemd.
