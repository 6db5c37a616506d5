# A release 1 node stores altered copies of marked CSV

**Status.** What was left needs a process of release 1 or 2, or a cluster version below 3, where release 4 does not serve. It
remains on [the way through release 3](../../docs/upgrades.md#from-cluster-version-1-or-2-through-release-3), and has no test
any more.

Found by an independent model tester.

- **Symptom.** `query --csv` output that is posted to a release 1 node is stored with its apostrophes, as other events.
- **Cause.** That node parses the body itself, and passes only rows to newer code.
- **Why no fix was found.** Releases 1 and 2 accept the same CSV headers, so any output that release 1 refuses is
  lost to release 2 and to the documented format too. A newer writer could refuse rows with the marker's
  field, but JSON may have that field, and an empty marker cell leaves no trace in the row.
- **What is safe.** `waybill ingest` adds a parameter that release 1 refuses.
- **Test.** `test_release_1_node_stores_no_altered_copy_from_marked_csv`, which was expected to fail.
