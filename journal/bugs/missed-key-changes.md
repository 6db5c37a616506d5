# A cut-off node missed the first key, or forgot a revocation

Found by an independent model tester.

- **Symptom.** A node without a coordinator served requests without a key although its peers had one. A
  revocation that it had learned from them was gone after a restart.
- **Cause.** The relay did not poll before the first key, and kept its answer only in memory.
- **Fix.** It always polls, a node that hears of keys that it lacks answers 503, and the answer is stored with the topology.
- **Cost.** Clusters without keys also poll while no coordinator answers. Older releases ignore the stored field.
- **Tests.** `test_node_that_misses_the_first_key_refuses_requests`, `test_relayed_revocation_survives_a_restart`.
