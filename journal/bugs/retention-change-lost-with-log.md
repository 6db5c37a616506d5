# An acknowledged `retention set off` was lost with etcd's data

- **Found by:** an independent model tester.
- **Symptom:** `recover` brought back the old duration, or the cutoff that a restored log had reached on
  one node's heartbeats, and every event expired.
- **Cause:** The change was acknowledged as soon as it was in the log, and one node's clock sufficed to
  advance the cutoff.
- **Fix:** Heartbeats carry the stored revision, and a change is acknowledged once a majority of all
  nodes and two replicas of some shard have it. Any majority that could advance a regressed log's cutoff
  then includes a node that freezes that log, and any survey includes one of the replicas. `recover`
  still takes the highest cutoff of any branch: nodes have deleted what is below it, so a lower one
  would show a part of those events again.
- **Cost:** `set` takes about two heartbeats longer, and gives a 503 without such a majority. A node
  of an older release counts once it has received the change. At first a full one did too, although it
  can overwrite a spare slot; now it counts only once it has (`FullDiskConfirmsOnlyWhatItHasStored`).
- **Test:** `RetentionDriverTest.ChangeIsAcknowledgedOnlyAfterAMajorityHasStoredIt`.
