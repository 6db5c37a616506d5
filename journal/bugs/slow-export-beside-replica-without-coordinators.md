# Exports are slow beside a replica that reaches no coordinator

- **Found by:** an independent model tester.
- **Symptom:** After a split of its shard, 20 MB took 3.4 to 8.2 s instead of 0.3 to 0.6 s. Release 2 does the same.
- **Cause:** By reading, each page waits 700 ms in `Replica::WaitUntilFresh`, which is too short for `ReplicaReader` to avoid
  that replica.
- **Fix:** A replica on which a page fails after 500 ms or more is asked last for 30 s, as a stalled one is.
- **Test:** `QueryRouterTest.ExportAvoidsAReplicaThatFailsSlowly` counts its requests.
