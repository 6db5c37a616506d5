# Equal times in commit order

## Problem

Events of one shipment with the same time were ordered by a hash, so `latest` could return
`out_for_delivery` after `delivered` had been acknowledged.

## Options

**The log index of the commit.** An insert part is encoded before it commits, so its rows had to inherit
the index from the manifest entry, in every reader. This was built first. It fails in `recover`, which
reinserts parts whose entries are lost: a second, provisional version in the footer would have had to
stand in, and the order could then change.

**A version that the writer picks** before it encodes: one above the highest log index that it knows,
and above the previous part's, which the manifest keeps. A part commits only on the head that it was
checked against, so the versions of a shard's parts rise strictly in commit order, across writers,
splits and epochs. Nothing is inherited, and the version is the same in the manifest, the quarantine
and a backup. This one stays. Its first form did not keep the version in the manifest, and
[throttled the commit pipeline](commit-pipeline.md#a-wrong-guess).

## Restores

A backup's versions may exceed the log index of a younger target, whose own writes would then sort
before the restored ones. An offset in the topology would need a log record and a wait for all writers.
Instead, foreign versions map into epoch 0, which no cluster uses. That keeps the order through 15
successive restores and 15 recoveries. Beyond that, and where the target has ties already, a restore
[looks up the ties](bugs/reinserted-rows-reorder-ties.md).

## Cost

A part sorts equal times by hash, which is frozen. So a page can no longer bisect a run of equal times,
and decodes the run. Events of one batch
[get consecutive versions](bugs/ties-within-batch.md).
