# `recover` dropped an unverified part of a release 1 node without a report

An independent model tester found two gaps in [an earlier fix](bug-recover-trusts-release-1-copy.md). Every copy of an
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

**Open.** A part outside the manifest is still checked only by the run that surveyed it. If that run is interrupted and
every copy is damaged before the restore, nothing reports it. Listing every needed part would need the replicas to heal
from each other's quarantines in every recovery, and was not tried.

**Tests.** `test_recover_release_1.py`; for the open case, `test_repeated_recover_reports_damage_after_the_first_survey`.
