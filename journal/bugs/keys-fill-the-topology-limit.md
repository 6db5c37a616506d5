# API keys prevented every addition of a replica

- **Found:** By an independent model tester, also in 4.0.
- **Symptom:** With 700 limited keys of 1 KB, `node replace`, `shard split` and automatic rebuilds failed with "the topology would take
  719351 bytes". A shard stayed at two replicas.
- **Cause:** The limit keeps the topology within one record and one page. The check also counted the key buckets, which have their own.
- **Fix:** It omits the buckets.
- **Test:** `KeysDoNotCountTowardsTheTopologySize`.
