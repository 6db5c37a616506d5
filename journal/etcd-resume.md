# Resuming with two etcd members

Release 1 waited for all three members after any loss of the quorum (as in a rack restart while one
control host is away ended writes for good). The reason was sound: a commit may be on the absent A and
on B, and B may be back on an old disk. The nodes know whether that has happened.

## Options

Only the chosen one was built.

| option | verdict |
|---|---|
| Start etcd, and let the coordinators verify before they serve. | The election raises the term, so A's only copy is overwritten when it returns. The proof must come first. |
| Remove a long-absent member, so that two voters are the whole membership. | Release 1's launcher halts for good as a removed member, and it does nothing for two losses at once. |
| Run a scratch etcd on a copy of the directory. | Copies up to 4 GiB, and `--force-new-cluster` drops the last commits. |
| Run `recover` automatically. | Restarts every node and ends the epoch, in a case where nothing is lost. |
| **Replay the appends in the write-ahead log, and compare them with the nodes.** | Chosen. The launcher reads that file already. |

The last 4,096 entries give the records' positions and the parts that they added. The head before
them is unknown, so each append may start a chain, and the longest chain is the log. A member that
kept running may have the longer log, so its launcher sends its tail to the waiting one. Stopping it
instead would turn a trusted member into a suspect one. No control host may know a node's address, so
a node without a coordinator puts its address in its heartbeat, and the coordinator passes it on. The
reply brings back the reason for waiting, which `status` shows.

## The proof

1. Every node of the latest topology answers, and every position that it has seen is in the log.
2. Positions miss one case. A writer acknowledges before its journal is synced, and before its peers
   hear of the commit. But the part has two holders. If at most one replica of the shard has
   restarted, a running holder has the position, or has the part as pending.
3. A pending part is harmless if the log has it, or if its creator still runs, by step 1. A creator
   that stops gracefully leaves its last positions in its peers' memory, with the same effect.
4. If two replicas have restarted, every part on their disks must be in their journal or in the log.

No step counts parts, so a shard may have any number in flight.

**What cannot be proven.** If a writer crashes with a part in flight at the moment that the quorum is
lost, two histories leave the same evidence: the commit never arrived, or A and B committed it, the
writer acknowledged it and B forgot it. Under load, that is the usual result of a rack's power loss
while A is away. From cluster version 4 [such parts are inserted again](undecided-parts.md).
A record that A has long been absent does not help either: a paused or partitioned A returns without passing its
launcher, so no log shows that it took no part in that commit.

**Remaining races.** Each needs an old disk and an A that is only partitioned, and heals between the
proof and the election. A node may then learn of a commit from A's coordinator, or A may win the
election. The node's position is then not in the log, so commits freeze and `recover` has the rows.

## The absent member's return

The two may resume without records that A has applied: empty ones, merges or unacknowledged inserts,
and after `--force-start` any. Raft cannot take back an applied entry. A's launcher now checks its last
committed position against the quorum's history, and rejoins as a learner if that lacks it.

**A wrong first test** restarted the second rack as soon as writes resumed, before the first rack's
nodes had registered. Two replicas had then restarted with a part in flight, and the launcher rightly
refused. The manual says to wait for readiness, and so does the test now.
