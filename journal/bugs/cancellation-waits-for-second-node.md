# A cancellation hung beside two dead nodes

- **Found:** As a lead of an independent model tester; reproduced with the default settings.
- **Symptom:** The source of a promoted replacement and another replica were dead. `operations cancel --wait` had not
  returned after four minutes.
- **Cause:** The rollback ended only once both nodes were lost. The drained source is after a minute, but the other
  node only after `rebuild_delay`, and never while rebuilds are suspended.
- **Fix:** Beside a lost source it suffices that the other node is down. The same run now ends after about a minute.
- **Not changed:** A rollback to a running source still waits for three complete replicas, and names the node.
- **Test:** `CancellationEndsBesideALostSourceAndANodeThatIsDown`.
