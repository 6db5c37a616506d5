# `upgrade roll` skipped processes, and its commands could stop a second replica

Found by independent model testers.

- **Symptom.** A rollback exited with 0 and left the coordinators on the new release. The child of a timed-out command stopped a node
  beside a later run's batch. A run that was paused before its command started it after a takeover.
- **Cause.** One recorded version stood for all finished processes. SIGKILL reached only `sh`. Nothing checked the permit after the write to etcd.
- **Fix.** A process is skipped only if its restart changed its release, to the one that this run starts, and the run fails if two
  releases remain. A supervising shell starts each command only before the permit's expiry, and kills its descendants at a timeout or at
  the run's death. A process group would have taken the terminal from `ssh`.
- **Open.** The remote half of an `ssh` cannot be fenced.
- **Cost.** A halted run that changes no release restarts every process again.
- **Test.** `test_upgrade_roll.py`: the rollback with `lacks_package`, `test_run_skips_nothing_...` and `test_command_does_not_outlive_...`.
