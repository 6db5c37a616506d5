# A released replica deleted the last copy of a part

**Symptom.** An independent model tester found that a node that was replaced while it was down
deleted its parts within a second of its next start, although one was the only intact copy, before
or after `accept-loss`.

**Cause.** A release proves that three other replicas hold the manifest at that instant. The node
trusted it at any age, and looked for losses only in the manifests of its own replicas.

**Fix.** `ReleaseCheck` fetches the current manifest of each shard on other nodes from the
coordinator, and the part lists of its replicas. A part is deleted once two replicas hold every live
part that may have its rows, quarantined if all of them lack one or its loss was accepted, and kept
otherwise. Both requests exist in every release. An unlisted part now counts as having rows of any
version; it had the range {0, 0}, which overlapped nothing.

**Cost.** One manifest snapshot and one part list of each replica for each release. The space is
freed later while a shard has fewer than two running replicas.

**Test.** `test_released_node_keeps_the_last_copy_of_a_live_part`,
`test_forget_keeps_a_node_that_may_have_lost_events`.
