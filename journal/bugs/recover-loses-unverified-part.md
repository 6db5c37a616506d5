# `recover` dropped an unverified part of a release 1 node without a report

**Status.** Fixed with [pending parts](../pending-parts.md), and [before finalize](../before-finalize.md) by a file on each
restoring node.

An independent model tester found two gaps in [an earlier fix](recover-trusts-release-1-copy.md). Every copy of an
unmerged part was damaged, and one replica ran release 1. `recover` exited with 0 and the cluster was healthy, with 0
or 68 of 100 events, if the damage left no quarantine entry, or if the first run was interrupted.

**Cause.** The part was left out of the new manifest on the presumption that release 1 would insert it again. Only the
memory of that run knew of it, and its final check passed a part without a quarantine entry.

**Fix.** The upgraded replicas verify their copies first. A needed part that is then only presumed intact enters the new
manifest, so the log records it. If it has no copy, the final read fails and `status` reports `parts_unavailable`.
A part that stays outside the manifest, such as one that a split shares, now needs an intact quarantine entry.
With `--allow-data-loss`, the part is inserted from the quarantine as before.

**Cost.** A power loss can leave the journals of release 1 with a part that it has merged and deleted. That is now
reported as a loss too, and needs `--force --allow-data-loss`. No disk distinguishes it from a truncated segment.

**The same loss without release 1.** A verified part that had no file also stayed outside the manifest, so only the run
that surveyed it checked it. After an interruption and damage to every copy, the shard served without its events. Now
every needed part with an intact segment record or quarantine entry counts as a file for the selector. The replicas fetch
it from each other, and report it if it has no copy. The cost is that such a shard waits for a copy or for
`--force --allow-data-loss`, where it used to serve without the events.

**Left in release 3.** A manifest comes from one journal for each hash, so it cannot list a part that no journal has, one that only an
unselected journal has, or one that a split shares and one successor has rewritten. If every copy of such a part is damaged
before its restore, a repeated `recover` does not notice; for the first kind, neither does the first run. Recording these
parts would need a new log effect that keeps the shard restoring, and an unjournaled part may never have committed. That
was not built.

**Tried.** A prototype asked each replica for the parts that its journals lack, and added each insert part that two
replicas named to the new manifest. The open case's test then passed. But with two journals from before an insert and
the third from after its merge, the shard counted 3,000 events instead of 2,000. Only a comparison of rows proves that such
a part repeats no other entry. The prototype also left the parts of a split uncovered, and was discarded.

Two other designs were rejected by reasoning:

- A list of these parts in the recovered topology. After a split it can have all parts of a shard, and the topology must fit
  into one log record of 1 MiB. Older coordinators and replicas would ignore it.
- A list in each data directory. A replica that has lost its own copy must not block the shard, so it needs a new exchange
  with its peers, and a rule for a part that never committed.

**Tests.** `test_recover_release_1.py`, `test_repeated_recover_reports_damage_after_the_first_survey`; for the open case,
`test_repeated_recover_reports_damage_of_a_part_outside_the_manifest`.
