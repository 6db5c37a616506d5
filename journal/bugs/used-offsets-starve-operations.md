# A feed of scattered local times starved every operation

- **Found:** By an independent model tester, with 30 clients that sent estimated arrivals in 330 zones.
- **Symptom:** `shard split` and `node drain` did not finish, or could not be submitted. Writes continued.
- **Cause:** Each new hour of a zone is a record that raises the topology version. A shard change or a retention change
  needs the version for which it was planned, so it failed whenever such a record was queued ahead of it.
- **Fix:** `ClusterState::IsTopologyUnchangedSince` ignores records that change only the used offsets, which no plan reads.
- **Tests:** `UsedOffsetsDoNotOutdateAShardChange`. Under the tester's feed, neither command finished in 30 s before the
  fix. After it they took 0.8 and 2.2 s.
