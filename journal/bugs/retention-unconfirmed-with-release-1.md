# `retention set` deleted events without confirmation during an upgrade

- **Found by:** an independent model tester.
- **Symptom:** With a release 1 coordinator, `retention set 30d` deleted 900 of 100,900 events and asked
  nothing.
- **Cause:** The command line and the gateway relied on the coordinator's warning, which release 1 gives
  only above 1%.
- **Fix:** Both derive the warning from the plan's count. Below cluster version 3 the gateway checks an
  unconfirmed change as a dry run first.
- **Cost:** One more scan of the manifests for such a request. With a release 1 coordinator, repeating
  the current duration may need `--yes`.
- **Test:** `test_upgraded_nodes_do_not_trust_release_1_coordinators`.
