# A node in a minority did not count as isolated

Found by an independent model tester.

- **Symptom.** With 5 of 12 nodes cut off together, one stayed ready and served a revoked key.
- **Cause.** A node asks a sample of three shards first, and a majority of that sample was final.
- **Fix.** Without a coordinator it also asks all nodes every 5 s, and only that ends an isolation.
- **Cost.** In an outage of the coordinators, each node calls every other every 5 s.
- **Test.** `test_minority_is_isolated_although_it_has_most_nodes_of_three_shards`.
