# `upgrade roll` skipped processes, and its commands could stop a second replica

Found by independent model testers.

- **Symptom.** A rollback exited with 0 and left the coordinators on the new release. The child of a timed-out command stopped a node
  beside a later run's batch. A run that was paused before its command started it after a takeover.
- **Cause.** One recorded version stood for all finished processes. SIGKILL reached only `sh`. Nothing checked the permit after the write to etcd.
- **Fix.** A process is skipped only if its restart changed its release, to the one that this run starts, and the run fails if two
  releases remain. A supervising shell starts each command only before the permit's expiry, and kills its descendants at a timeout or at
  the run's death. A process group would have taken the terminal from `ssh`.
- **The remote half of an `ssh`** outlived a killed run. The manual's command now has `-tt`, so that sshd hangs up the command's
  terminal. With OpenSSH 9.2 and a client killed by SIGKILL, a delayed remote step ran without the flag, and did not with it; the exit
  code arrives either way. A job that systemd has accepted goes on, but the next run starts with the same unit, and waits for it.
  No test has it, because the test packages have no sshd.
- **Limit.** A host that is cut off notices the hang-up only when its connection times out.
- **Cost.** A halted run that changes no release restarts every process again.
- **Test.** `test_upgrade_roll.py`: the rollback with `lacks_package`, `test_run_skips_nothing_...` and `test_command_does_not_outlive_...`.
