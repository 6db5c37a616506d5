# Upgrades and rollbacks

## Problem

Release 1 registers version ranges and refuses higher formats, but cannot raise the cluster version.
It is also fixed: every safeguard has to work through checks that it already has. P5 asks for a
rollback of any node until finalize, and T7 for no wait above 250 ms meanwhile. All tests use the
real binary of commit 5910a13.

## The gate

| question | options | choice |
|---|---|---|
| The finalize record's format | The old version's, like any record, or the new one's | The new one's. Release 1 ignores an unknown effect in format 1 and can append before it registers, so a rollback and a finalize could both win. |
| Ordering against a rollback | A lock or a two-step protocol, or a topology effect | A topology effect. A record with one already excludes registrations, so the log decides the race. |
| New request fields | Gate each sender, or also raise the message version | Both. With version 2 in the frame, release 1 refuses a request instead of dropping a field. |
| New stored fields | Keep metadata format 1 and rely on the refused registration, or raise it | Raise it, with the same layout. Release 1 answers `recover` from its journals before it registers, and would drop new fields. The cost is a terser message ("the record has format 2; this binary reads up to 1"), and the state `down` instead of `halted`. |
| Early writes | A convention, or a type | `WritableFormat`, which only `Topology` constructs. No production writer had to change; about 30 test sites did. |

The message version had a side effect, found by reading. An old binary that starts after finalize
listens until its registration is refused, and answers `kUnimplemented`, which is not retryable.
The caller now takes that status from a lower message version as `kUnavailable`.

`recover` took the cluster version from the highest-ranked topology, which after a fork may lack the
finalize. It now takes the highest version of any witness.

## The rolling restart

It keeps no progress file. A process is done if it runs, was started from the given path, and the
file's change time precedes its pid file's. So an interrupted run, a halted one and a binary replaced
in place need no case of their own. It evaluates safe-to-stop in the command, because release 1
answers that only for one node at a time.

48 x 3, created by release 1's own command line, at only 2,000 events/s on a machine with a load
average near 150: 45 s for 150 processes in batches of up to 9, and 0.7 s for finalize. No request
failed and nothing was quarantined. One run.

## The coordinator's handover

A stopping appender drains its server and sends one request to a standby. The standby forwards it
back, is refused, and takes over. A new RPC method was rejected, because in a rollback the successor
is release 1.

**Wrong guess:** a standby refuses to displace a run younger than 1 s, so the first version waited
until its own run was that old. The end-to-end test then quarantined 4 and 12 parts in two runs. A
standby counts the run's age from its own start, and the rolling restart had replaced all three
coordinators within 0.5 s. Nobody took over for 200 ms, until the appender itself was back, and the
shards' writers changed with parts in flight. Now the appender also waits until 1.1 s after the last
coordinator registration, and the command pauses as long after each coordinator and etcd member,
for the sake of a release 1 appender.

## Latency

`benchmarks/cluster/upgrade.py --shards 2 --duration 40`: the standard load, with retention, a backup,
a move and a split in each phase after the first. One run, with a load average of 155 to 165 on 32
cores from compilers. The steady phase was the slowest, so these are upper bounds and no test of T7's
ratio. There was no failure, wrong answer or quarantined part.

| phase | seconds | ack, worst 10 s p99 (ms) | ack, longest (ms) | lookup, longest (ms) |
|---|---|---|---|---|
| steady | | 340 | 393 | 52 |
| upgrade some | 5.7 | 73 | 82 | 114 |
| roll some back | 9.0 | 160 | 210 | 48 |
| upgrade all | 15.6 | 70 | 124 | 80 |
| roll all back | 15.1 | 42 | 124 | 50 |
| upgrade again | 16.8 | 80 | 117 | 94 |
| finalize | 7.8 | 55 | 75 | 70 |

## A power loss before a rollback

The first power-loss test allowed only quarantine entries with the reason `uncommitted`, and failed.
An insert part that was synced but not committed at the loss is quarantined as `unknown`, because the
restarted node has not seen every edit since. That is release 1's rule for any crash, whichever binary
wrote the part. The test now allows only parts that no manifest lists.

## Launchers at finalize

Release 3's launcher cannot read the records of version 4, so two of them cannot prove their log complete, and wait for the third. Launchers
do not register, and finalize did not notice them.

| option | outcome |
|---|---|
| A key in etcd, which the new launcher writes | It survives a rollback, and is missing for a moment after a start. Not built. |
| A further client URL, or a suffix of the member's name | Release 3 and `etcdctl` would use them. Not built. |
| The version in `--initial-cluster-token`, read from etcd's `/debug/vars` | Chosen. It describes the running process, and stores nothing. |

A member that does not answer is not checked, so that a dead control host does not block a finalize.

## Configuration keys

`local upgrade` stops a process, and then neither binary starts beside an unknown key. I built a check that first ran the target binary with the
process's arguments and an empty `--name`, which every release refuses only after it has read the file. It passed the known issue's test, and a
rollback to release 3 too. It was rejected, because it starts a server as a probe and decides on the text of an error. The bug is open.
