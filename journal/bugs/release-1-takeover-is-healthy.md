# The status was healthy after a takeover of release 1 coordinators

- **Found:** By an independent model tester.
- **Symptom:** With two dead coordinators, an upgraded node called the cluster healthy for 2 s.
- **Cause:** A release 1 appender reports a coordinator as down only 2 s after its own takeover.
- **Fix:** If a status lacks the coordinators' entries, the node calls each coordinator itself, and marks
  those that do not answer as unknown.
- **Cost:** Up to three more calls for each status, only under a release 1 appender.
- **Test:** `test_status_is_not_healthy_after_takeovers_of_release_1_coordinators`.
