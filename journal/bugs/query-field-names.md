# Queries misread some field names

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

- **Found:** By an independent model tester.
- **Symptom:** In cluster version 1, most names in another letter case gave an empty result instead of a
  400. A condition on an extra field `Event_Time` filtered by `event_time`. By reading, the check of a
  name could give a 400 from a lagging replica.
- **Cause:** The check tried only the lower-case spelling. The gateway rewrote the condition without
  regard to the events.
- **Fix:** An empty result of version 1 is counted again with flexible matching. The condition carries
  both forms, and each event chooses one. A refusal is confirmed by a read that no replica is ahead of.
- **Cost:** Further scans after an empty result in version 1. A condition on another spelling of
  `event_time` no longer narrows the parts that are read. A replica of an older release still gives its
  old answer.
- **Test:** `test_query_names.py`, `LaggingReplicaCausesNoRefusalOfAFieldName`.
- **Follow-up:** A second tester found that a sum over numeric strings was still null in version 1, and
  that before version 3 a condition on `Event_Time` depended on the replica's release. Both now get a 400;
  the latter costs a count before the query.
- **Left in release 3:** A release 1 replica cannot match another letter case. The gateway would have to fetch every selected
  event, or refuse every empty result, which release 1's clients rely on.
