# A node confirmed a revocation that it had not stored

Found by an independent model tester.

- **Symptom.** With full disks, `keys revoke` succeeded, and after a restart without a coordinator three nodes accepted the key.
- **Cause.** A confirmation was the topology version in a node's memory.
- **Fix.** A heartbeat has the version of the stored keys, in an optional field, and a revocation waits for that. A node of an older release still confirms from memory.
- **Cost.** A revocation waits for a sync on each node, and fails while one cannot write.
- **Test.** `test_node_that_cannot_store_a_revocation_does_not_confirm_it`.
