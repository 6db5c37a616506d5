# Health from real calls

## Problem

`status`, `safe-to-stop` and the operator page inferred what they had not observed, and each patch covered one symptom:
pending reads of part files, a stall counter in the duplicate check, fresh calls between replicas. A hung sync, writes that
fail without hanging, and a disk or an etcd link that had just failed still passed. A lack of inodes was a "failed disk".
Without a quorum of etcd, a restarted node was `down` on its own page, and so was the running member.

## Choice

| question | evidence | replaces |
|---|---|---|
| Does the disk hang? | The age of the oldest open, read, write, sync, rename or removal in the data directory. The probes only supply calls on an idle node. | The registry of part reads, and the read probe's own timeout |
| Has it failed? | The class of the write probe's error | One state for every error |
| Is a shard writable? | The age and the errors of the writer's requests | The counter in the duplicate check |
| Is a stop safe now? | Each remaining process repeats its checks for the request | Reports of up to 8 s ago |
| Does a node run without a quorum? | Its answer to a call | Heartbeats, which need a registration |

Ages are counted in timer intervals, so that a pause of the process is no hang.

## Rejected, on paper

- **Counting etcd's link heartbeats** would prove a link between followers in 1.7 s instead of 5.2 s. etcd exports only their
  bytes, summed over all peers, and the size of one is no part of its interface. The wait applies only to a stop of the leader,
  since a commit proves a link to it. `local upgrade` skips the check, because one machine has no link to cut.
- **Polling the free inodes** would miss quotas and descriptors, which the probe's error covers.
- **A separate probe job for each `safe-to-stop`** would leave one more thread in a hung disk at each poll.

## Limits

- A block that hangs shows only once something reads it.
- A fault can begin right after any approval.

## Idle writers and leaderless members

A periodic probe commit was rejected on paper: it would store a part in every idle shard, and still miss both known
faults, because a new event reads no stored part. The only step of a write that no probe repeated was the duplicate
check's buffered read, so the disk probe now makes one, and keeps its error.

Until its first leader, etcd answers only at its peer address, as does a waiting launcher. The coordinators call that
address while there is no quorum, instead of reading the text of etcd's error.
