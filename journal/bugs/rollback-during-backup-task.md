# A node that was rolled back during its task reused a damaged part

- **Found by:** the mixed-version simulator, after an independent model tester had read the cause.
- **Symptom:** A backup under upgraded coordinators was done and damaged.
- **Cause:** A task continues after a quick restart of its node, but the node's release was read only at its start.
- **Fix:** It is read again at the end, so an upgraded node verifies the range.
- **Cost:** None.
- **Test:** `simulator_mixed_version_seeds`; seed 37 failed at commit fe2dd9d9.
