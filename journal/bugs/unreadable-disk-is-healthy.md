# A node that could not read its disk was ready

- **Found by:** an independent model tester.
- **Symptom:** `safe-to-stop` approved a peer, and writes stopped once no merge had two holders.
- **Cause:** The disk probe only wrote and synced.
- **Fix:** It reads its block back with `O_DIRECT`. The replicas of a node whose probe fails are
  degraded, so they give up their roles.
- **Cost:** One read of 4 KiB a second.
- **Tests:** `test_node_that_cannot_read_its_disk_is_reported_and_rebuilt`.
