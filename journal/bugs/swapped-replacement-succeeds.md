# `node replace NEW OLD` reported success

- **Found by:** an independent model tester.
- **Symptom:** It moved nothing and drained the new node.
- **Cause:** A node without replicas has no steps.
- **Fix:** The command is refused if the first node is up, undrained and empty, and the second has
  replicas.
- **Tests:** `SchedulerTest.RefusesAReplacementWithSwappedNames`.
