# `safe-to-stop` relies on an etcd link that has just been cut

- **Found:** as a cost of the fix in `bug-unsafe-stop-of-a-control-host.md`.
- **Symptom:** Right after the link between the two followers began to drop packets, it approved the leader's stop.
- **Cause:** etcd notices a silent link after its read timeout of 5 s, and a coordinator polls it every 2 s.
- **Fix:** The check waits that long; see [observed health](../observed-health.md).
- **Test:** `test_safe_to_stop_does_not_rely_on_an_etcd_link_that_was_just_cut`.
