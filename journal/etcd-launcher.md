# Starting and replacing etcd members

Raft assumes that a member keeps what it has acknowledged. Suppose that an entry is on A and B, and B
returns with an old or empty directory. B and C then elect a leader without the entry, and overwrite
it on A. `test_stale_quorum_loses_the_only_copy_if_forced` shows that loss with real processes. No
directory reveals that it is an old copy, so `waybill etcd` assumes it of any one starting member.

Timings come from a 32-core machine that other builds kept at a load average of 45 to 260, so they
are noisy upper bounds. Options without figures were rejected by reasoning, and not built.

## What etcd 3.4.23 does

Read in its source; those marked * were also observed.

| fact | consequence |
|---|---|
| A member serves clients only after it has committed its own attributes. Its peer port serves `/members` from the start. | Launchers probe peer ports. A client reply proves a catch-up. |
| No call tells a stopped member's last index, or what the leader believes it to be. | The launcher reads the write-ahead log. "Behind what it acknowledged" cannot be tested. |
| A leader that remembers a higher index than a member has makes it panic (`tocommit`).* | A resumed member needs a new leader. |
| The cluster id is a hash of the token and the peer URLs. | A fixed token would let a directory from before a total loss win elections in the new cluster. |
| The strict reconfiguration check refuses a learner unless every voter has been connected for 5 s. | It is off, and our commands check the quorum. |
| A joining member asks every peer for its version without a timeout.* | It hangs on a paused peer. |
| A member whose own attributes arrive inside a snapshot waits out a request timeout.* | About 5 s more for some joins. Writes continue. |
| `--force-new-cluster` drops the entries above the stored commit index, which is not synced. | It can lose the last commits of an intact log, so it is never used. |
| An apply that exceeds the quota takes effect and returns an error. Deletes cost nothing. | The error means an unknown outcome. The launcher's commit is a delete. |

## While the others have a quorum

The launcher holds the peer port, so no etcd of this member runs. It commits an entry through the
others. Both then hold every committed entry, and have a term at least as high as any in which this
member helped to elect a leader. So neither votes for a log that lacks one, and this member's vote,
however stale, cannot elect anybody else. It is now only a lagging member.

| option | result |
|---|---|
| Resume after the commit. | Safe, but an old copy panicked: `tocommit(51) is out of range [lastIndex(36)]`. |
| Always rejoin as a learner. | Each restart copies the database, and discards a log that a second failure might need. |
| Compare the log with the last acknowledged index. | etcd does not expose that index. |
| **Resume after the commit and a leadership transfer.** | Chosen. A new leader asks each member for its position. The restart of one member took 0.4 to 0.5 s with `local up`. |

A log with other voters than the present ones is not resumed: one from the first second of a cluster
names a single voter, which would elect itself. It rejoins as a learner, like an empty or corrupt one.
The steps are archive, remove, add and join. Each follows from the directory and the membership
alone, so a crash anywhere is resumed. The archive comes first, so that a log of a removed member
always means an operator's removal, and such a host never adds itself again.

Coordinators promote the learner. A child of the launcher would have needed a supervisor of its own,
and would have stayed a zombie under etcd.

## Without a quorum

Waiting for all three is not enough: if all start, the two stale ones can still elect each other. So
launchers exchange their last term and index, and **only a quorum starts**: the running voters, and
then the most advanced waiting ones. A leader needs each of their votes. Of N voters with quorum Q, at
most N - Q + 1 lack a committed entry after one has forgotten it, and N - Q stay out. So at most one
running member lacks it. The unit test enumerates every start order, survivor and stale member for
two, three and four voters. The last member then takes the path above.

The membership is merged from all logs and running members; ids are never reused, so the merge is
monotonic. An empty member ranks last. It starts, under its old id, only if a quorum needs it.

The price: after a loss of the quorum, two intact members wait for a dead third, until `--force-start`.
[The nodes' proof](etcd-resume.md) later removed most of that wait.

## Bootstrap

A random token needs an agreement among the launchers, and a member that starts late cannot learn the
token from a running etcd. So the first member forms a cluster alone, and the others join as learners.
That is the rejoin code, with no bootstrap state to recover. `local up --shards 2` took 1.0 to 1.1 s
in three runs, and 0.85 to 1.4 s in 15 of 17 cold starts; the other two took 2.3 s.

## Replacement

A running old member stays until the new one votes; four voters tolerate one failure, as three do.
The first version also kept a dead one until the learner had caught up. With a paused old member the
join never ended, so a silent member is now removed first, and a launcher does not join while a
member times out. The coordinator's removal is a tombstone in the existing `processes` effect: the
new incarnation ends the running process, and the role refuses its next registration.

## The election timeout

The appender and etcd's leader were killed or paused together every 3 s, at 4 shards under the
standard load, with both settings side by side. These are the first 40 faults of each run. Later
ones are left out, because the machine then stalled both clusters in the same seconds, for up to 2.7 s.

| heartbeat, timeout | worst one-second p99 per fault: least, median, most | elections |
|---|---|---|
| 25 ms, 250 ms | 253, 366, 536 ms | 41 |
| **15 ms, 150 ms** | 159, 233, 376 ms | 41 |

One of the 142 elections of both whole runs was split. A round takes up to two timeouts, so with 250 ms a
split can pass one second; with 150 ms, that takes four rounds. The shorter timeout caused no extra election.
[Separate machines](separate-machines.md#the-election-timeout) later lowered it to 100 ms.

`benchmarks/cluster/coordinator_faults.py`, which also replaces each host:

| timeout | data on | load average | longest wait |
|---|---|---|---|
| 250 ms | the shared disk | 50 | 481 ms |
| 150 ms | the shared disk, beside the cluster tests | 170 | 1,526 ms |
| 150 ms | tmpfs, at a raised CPU priority | 260 | 293 ms |

The two waits above a second in the second run had no election. etcd logged applies of up to 456 ms,
and the third run, without the disk, did not repeat them. A stalled disk under all members stalls
every write.

## The quota

At 4 shards under the standard load, the database grew for 70 s and then stayed at 4.8 to 4.9 MiB for
the next 90 s. With a quota of 4 MiB it filled once, and the alarm lasted 0.57 s. With the history
halved it then stayed at 3.7 to 3.8 MiB, and no request failed.

Defragmentation happens only under the alarm, when writes are refused anyway. A periodic one would
stall a member, and this etcd version has known bugs when one races with a snapshot or a crash.
