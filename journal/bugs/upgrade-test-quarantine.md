# The upgrade test required earlier releases to quarantine nothing

Found by CI, where `test_upgrades_and_rollbacks_during_maintenance[release_1]` failed once.

- **Symptom.** The last assertion found three new quarantine entries, all of one `uncommitted` part. They
  dated from the first split, when every process still ran release 1.
- **Cause.** Release 1 resumes a shard's commits 150 ms after the pause request, and its coordinator waits
  only 50 ms for a part in flight. Commits took about 100 ms in that run. Release 2 fixed both. With etcd's
  syncs delayed by 80 ms, release 1 quarantined a part at four of four splits, and release 2 at none.
- **Fix.** A released binary cannot change, so the test was wrong. Before finalize it now accepts a part in
  flight at a split, with release 1 only, and a part of a
  [released writer](release-of-a-committing-writer.md) in the moved shard. Neither is accepted in the
  maintenance around finalize, when all processes are upgraded.
- **Check.** With etcd's syncs delayed by 60 ms during the first split, the test got the same three entries
  as in CI, and passed.

## Stalls of the test machine

At a load average of 200 the test failed once more: a replica took over three shards from a running writer,
lost each race, and quarantined its parts. The likely trigger is a probe timeout, which that run did not log.
A stall is a fault, and an empty quarantine is promised only without one.

An exemption for entries after a logged probe timeout was reverted, because a defect can cause the same timeout.
The tests can therefore still fail on an overloaded machine.
An independent model tester asked for that revert, and confirmed the exemptions for the earlier releases.
