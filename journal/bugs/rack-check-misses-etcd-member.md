# `safe-to-stop --rack` missed an etcd member

- **Found by:** an independent model tester.
- **Symptom:** It approved the loss of etcd's quorum if the rack's coordinator had never registered.
- **Cause:** A member has a rack only through its coordinator.
- **Fix:** `--rack` is refused while there are fewer coordinators than voters.
- **Tests:** `ClusterHealthTest.RackIsNotSafeWhileAnEtcdMemberHasNoCoordinator`.
