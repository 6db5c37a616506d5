# Deleting the code for running releases 1 and 2

**Problem.** Release 3 ran beside releases 1 and 2, and made up for their defects: it emulated release 1's field
matching with extra queries, let replicas vote on time zones, waited for release 1's unfenced backup copiers, and
repeated the checks of older coordinators. These workarounds had open bugs of their own, since no new process can
prevent what an old one does.

**Choice.** Release 4 runs only beside release 3, in cluster versions 3 and 4. A branch was deleted if it needs a
process of an older release or a lower cluster version. Every decoder stays. The alternative, fixing each
workaround, cannot reach a cluster in which no upgraded process takes part.

**What had to stay for release 3.**

- `BackupTaskRequest.is_expiry_held` is always set. Without it, a release 3 node judges the cutoffs by its clock.
- `SubmitOperationRequest.is_removal_checked` is still set, because a release 3 coordinator refuses to forget a node
  without it.
- Replicas keep `FIELD_MATCHING_LITERAL`. Gateways of both releases use it to look for an extra field.

**The mixed-version simulator** ran only release 1, with nine exemptions from its faults and checks. Against release 3
it passed seeds 1 to 200 without any. Two things broke the combined executable: both releases define Abseil's hook for
zone files, and a precompiled header cannot hold both of release 3's `RequestHandler` types. Version 4 has no new part
format, so the mutation `early_part_format` could not fail, and `early_log_format` replaces it. The parser keeps an
unknown enumerator as a field's value, so the check for unknown fields missed it; it now walks the message.
