# A move without a fault could quarantine the writer's last parts

Found in the logs of a failed `test_manual_rebalancing`, whose commits took about 350 ms.

- **Symptom.** With a slow log, the move of a shard's writer left up to three `uncommitted` parts in each
  remaining replica's quarantine. Nothing was lost. Releases 1 and 2 have the same logic.
- **Cause.** A leaving writer finishes its parts in flight, but the release waited only for the reports of
  the other replicas. It could be in the record after the mark, ahead of those commits.
- **Fix.** Before it releases a leaving replica, the coordinator sends that replica alone the pause request
  of a cutover, which is answered once no part is in flight. Older nodes know the request; release 1 answers
  after at most 150 ms.
- **Cost.** One round trip for each release, and up to 1 s while the replica commits. The call to an
  unreachable node fails at once.
- **Test.** `ReleaseOfAWriterOnASlowLogCausesNoQuarantineEntry`. All ten seeds fail without the fix.

The fix shifted seed 158 of the mixed simulator into a known issue: after a power loss of release 1 nodes,
`recover` reports a loss that is none. Here it listed an insert part that release 1 had merged and deleted, and
reported it during the restore. The simulator's exemption covered only the earlier report, by the census. It now
covers both, and the seed ends with every acknowledged event after `--force --allow-data-loss`.
