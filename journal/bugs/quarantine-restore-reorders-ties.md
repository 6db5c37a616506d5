# `quarantine restore` reordered events with equal times

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

- **Found by:** an independent model tester.
- **Symptom:** A client had resent one of several quarantined events of one shipment and time. After the restore it was
  `latest`, if the events were this cluster's, were on different nodes, or were in a part without a footer.
- **Cause:** Only another cluster's rows were placed around stored ties. A node looked for their order only in its own
  quarantine, and only in parts that it could open.
- **Fix:** Every entry goes through [`ImportTies`](imported-ties.md). If a missing row has a stored tie, the node
  asks all nodes for their quarantined ties. They read them with `PartSalvager`, as a restore does, and skip the entries
  of failed writes. If a node does not answer, the rows whose order may depend on it are omitted, and the restore fails.
- **Cost:** Each batch makes a strong read of its shards. A batch with such ties also makes every node read the footers
  and segments of its quarantine, and needs all nodes, or `--allow-reordering`.
- **Left in release 3:** A node of release 1 or 2 restores its entries without this, and has no call that returns their rows, so no
  upgraded node can learn their order. Refusing its restores would withhold the only copies of events during an upgrade
  (`test_quarantine_restore_by_a_release_2_node_keeps_the_tie_order`, then expected to fail).
- **Test:** `test_quarantine_restore_keeps_the_tie_order_across_nodes`,
  `test_quarantine_restore_orders_own_events_after_a_resent_one`,
  `test_quarantine_restore_keeps_the_tie_order_without_a_footer`,
  `test_quarantine_restore_does_not_guess_the_ties_of_a_stopped_node`.
