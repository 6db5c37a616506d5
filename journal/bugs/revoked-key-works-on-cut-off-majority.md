# A revoked key worked while most nodes were cut off from the coordinators

Found by an independent model tester.

- **Symptom.** Those nodes renewed each other's lease, and accepted the key without a time limit.
- **Cause.** Only a coordinator or another node told a node of a revocation, although the command could reach both sides.
- **Fix.** `keys revoke --coordinators` sends the revocations to each unconfirmed node, which stores and relays them. Where nothing reaches
  both sides, [no rule can do more](isolated-node-accepts-revoked-key.md), and the command exits with 1.
- **Cost.** One more method, which needs an administrator's certificate. A node of an earlier release gets the revocation only from another
  node.
- **Test.** `test_revoked_key_ends_in_a_partition_of_most_nodes`.
