# A restarted node keeps a retired part (open)

- **Found:** By seed 5002329 of the simulator, which fails at commit 716068fb too.
- **Symptom:** The node crashed 29 ms after the part's commit. Two minutes later it still had the file, although the part was no longer live. No answer was wrong.
- **Open:** The cause is unknown.
- **Test:** `test_restarted_node_deletes_a_retired_part` is expected to fail.
