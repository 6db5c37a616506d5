# Supervising etcd, and its versions

## The election timeout

With syncs of 200 ms on all members, release 1 elected no leader. A candidate syncs its vote and
then the voter does, which takes longer than the 100 to 200 ms after which the next round starts. etcd
reads the timeout only at its start. Only the chosen option was built.

| option | verdict |
|---|---|
| A longer constant. | Every loss of a leader would exceed the 500 ms bound. |
| One member with a long timeout. | The other two grant each other's pre-votes, and end its elections. |
| Measure the disk at the start. | Misses a disk that slows down later, and slow links. |
| Keep `exec`, and let a child kill etcd. | Needs an outside supervisor, which a local cluster lacks, and a file for the next timeout. |
| **The launcher stays as the parent.** | Chosen. It also turns a panic's status 2 into 1, and serves a running member's log tail. |

A failure is "a quorum of voters answers on its peer ports, and this member has no leader", so isolation and
a pause restart nothing. The first version also required that no member was the leader. With 500 ms syncs from
the bootstrap on, one stayed the leader while its followers kept losing it, and nothing grew. Slowness is not measured on the way up, because the cause
does not matter. On the way down it is: each member must commit within 50 ms for about 10 s, or the
short timeout would cause the next outage. The restarts take turns by the wall clock; with skewed
clocks two may overlap, which costs a restart's time and no data. The heartbeat stays at 10 ms, so
members with different timeouts, release 1's included, work together.

In a local cluster the pid file names etcd itself, so that pausing or measuring that pid still works.

## The other timeouts

The launcher's commit and membership calls had a fixed 1 s, and now adapt up to 16 s. Status calls need no
sync. A request's wait for etcd ended at 2.4 s, below the etcd client's own 4.8 s; it now matches that, and
the two timeouts around it grew with it. Single runs on a heavily loaded machine, with `strace` delaying
every sync from the bootstrap on, and 14 writes in a row:

| added to each sync | writes |
|---|---|
| 200 ms | All acknowledged, in 0.5 to 2.2 s. |
| 250 ms | All, in 0.9 to 2.4 s. |
| 350 ms | Seven refused while etcd restarted, then seven acknowledged in 1.1 to 2.5 s. |
| 500 ms | None. With the 2.4 s the coordinator refused them; now they exceed the node's limits for a write. |

A later run of 50 s each delayed the syncs of a running cluster. At 350 and 500 ms, writes failed for the first 4 to 7 s,
while the timeouts grew, and were then acknowledged in 0.7 to 3 s. At 350 ms an election failed later, and the restart with
a longer election timeout refused writes for 16 s. So the outage is the transition. Removing it needs long timeouts from
the start, which would break the 500 ms bound of every failover. `test_writes_resume_while_every_etcd_sync_takes_500_ms`
checks the steady state.

## Versions

The launcher parses etcd's log and snapshot, and checked no version. Debian has 3.4.23 (12), 3.5.16
(13) and 3.5.30 (unstable); conda-forge ends at 3.4.16 here. No build of 3.6 was available, and it takes the
membership from its database, so it is refused rather than assumed to work. etcd's upgrade guide asks for
3.5.26 or later before 3.6, because 3.5.1 to 3.5.19 record a promoted member as a learner in that database.
Two of our three members are promoted learners, so support for 3.6 must enforce that step.

## etcd's output

etcd inherited the launcher's standard error. A full pipe stopped it, and Go
ends a process that writes to a closed standard error. The launcher now reads etcd's output from a pipe
of its own, on the thread that waits for the exit, and queues each line unchanged in its log writer, which
drops and counts lines when it cannot write. A log file for etcd would need its own rotation and space. A paused
launcher stops etcd only after 1 MiB of output.
