# A disk that hangs most of the time was not rebuilt

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

- **Found:** By an independent model tester.
- **Symptom:** Syncs took 12 s, except for 2 s in every 16. The node was never rebuilt, and `safe-to-stop`
  counted on it in each gap.
- **Cause:** One timely probe cleared the error, which restarted the rebuild delay.
- **Failed attempt:** After a second hang within a minute, the node reported a failed disk until its probes had
  succeeded for 30 s. Another independent model tester showed that hangs of 7 s in every 30 s then gave a false
  outage in `status`, and blocked `node replace`, because both treat `disk_error` as a current failure. It was undone.
- **Fix:** The probation has a field of its own, `is_disk_unreliable`. It refuses stops, keeps the rebuild delay
  running and is named in `status`, but the replica stays `ready`. It lasts as long as the last failure, from 30 s to
  5 minutes, so longer hangs are covered too.
- **Regression:** An unreliable node counted towards a mass outage, and so delayed the rebuild of a dead one. An
  independent model tester found it (`UnreliableNodeSuspendsOnlyItsOwnRebuild`).
- **Cost:** A stop is refused for that long after a repeated failure. A coordinator of an older release ignores the
  field, and a restart of the node clears it.
- **Tests:** `test_partial_disk_faults.py`, which also covers both regressions of the failed attempt; `DiskProbeTest`.
- **Left in release 3:** The node that receives `safe-to-stop` decides, so an older one approves the stop, and an upgraded one refuses
  it even under older coordinators (`test_release_2_node_approves_no_stop_beside_an_unreliable_disk`). An older
  coordinator starts no rebuild (`test_release_2_coordinator_rebuilds_an_unreliable_disk`). No fix was tried beyond the
  failed attempt above.
