# A late holder halted after `recover`

An independent model tester found it. A node that no surveyed node had heard of returned with the only
copy of acknowledged events, exited with "not in this cluster", and advised an empty directory.

**Cause.** `recover` keeps only the ids in the surveyed topologies, and a registration refused any other.

**Fix.** A directory with the node's own name and an earlier epoch registers by name. If it gets another
id, the node rewrites its identity and restarts. Keeping the old id would not do: a node that joined after
the recovery may have taken it. **Cost.** One request field, and one restart of such a node.

**Test.** `test_late_holder_that_no_surveyed_node_knew_inserts_its_events`.
