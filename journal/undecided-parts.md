# Undecided parts

## Problem

A replica syncs a part before its commit, but not the journal entry after it. So after a power loss
it holds parts whose outcome it does not know, and it took the log's word: a part that the log lacked went
to the quarantine. Two faults had that cause.

- After a restore of etcd and a power loss, no position showed the old copy, and a `strong` read lacked
  acknowledged events.
- Two etcd members could resume only with a proof of each such part's outcome. A writer that crashed
  during a commit left none, so the usual power loss of a rack stopped all writes while a control host was away.

Both histories leave the same disks, so no check can tell them apart. But one action is right in both:
inserts are idempotent, and a request without an answer may be saved.

## The rule

While a shard is unconfirmed, a replica keeps its undecided insert parts and inserts their rows again.
The shard is confirmed once all but one replica have reported, from a position in the new run of the log,
that they have none left. Any two replicas hold an acknowledged part, so one of them is among those.

The flag is a function of the log's position: each record already listed the unconfirmed shards. It
travels in every manifest update, also between peers, so a replica that knows a position knows the flag
for it. The obligation needs no state of its own. The part stays in the store until the shard is
confirmed, and a crash repeats the insert.

| option | verdict |
|---|---|
| Sync the journals before each acknowledgement. | It doubles the syncs of every write. |
| Insert again at each start of a node. | It makes the parts of refused writes visible after any crash, and all replicas would wait for each restart. |
| Add the replica to `restoring_replica_ids`. | The shard would wait for that one replica, not for any two, and would insert every old quarantine entry too. |
| **A second step of the confirmation.** | Chosen. It costs two more syncs with the coordinator after a restart of all coordinators, and nothing otherwise. |

Only the chosen option was built.

## Two etcd members

The launcher still requires that every node answers and that every position is in the log. If only
undecided parts remain, the shards must become unconfirmed before any replica trusts a new record, although the
coordinators may have kept running.

| who makes them unconfirmed | verdict |
|---|---|
| The launcher puts a key in etcd. | A coordinator can append through the running member before that. |
| Each takeover, or each new Raft term. | Every loss of a rack would wait for it. |
| The launcher tells the coordinators. | The one on the absent host may only be cut off, and take over later. |
| The nodes, from memory. | They can restart between their answer and the election. |
| **The nodes, from a marker file.** | Chosen. All of them answer anyway. |

A node with the marker treats no manifest as current, and quarantines no insert part, until a
coordinator has listed its shards. Reads by agreement of running replicas continue meanwhile, because those
know every acknowledged write. The older proof stays, since cluster version 3 has no other. In version 4 it
also lets a node with a full disk answer without a write.

## Write counts

A reinserted part has no receipts, so a repeated write would find its own rows as certain duplicates. A
replica's receipt history therefore begins anew while its shard is unconfirmed, and those counts are uncertain.

## Evidence

`UndecidedPartsTest` cuts the power under load, asks each node for its positions, and restores the log to
the highest of them. That is the worst loss that nothing can notice. It then reads without a token from the
first moment, with one replica absent or another power loss. The mutations `no_undecided_part_wait` and
`no_log_suspicion` each make a read lack an event.

## Full disks

A replica on a full disk deleted the inputs of a merge even if its journal could not be synced. If the log
then lost the inputs' commits, the rows were only in a quarantined merge output, and reads lacked them in all eight
seeds of `OldLogAfterMergesBesideFullJournals`. Keeping only the insert parts turned that into a refusal,
because the old log also lists merge outputs that a later merge had replaced. Such a replica now keeps every unexpired
part that has left its manifest until the journal is synced. It still deletes expired parts, abandoned outputs, and parts that an
earlier run had retired. Reinserting unlisted merge outputs would also work, but each restart of all coordinators
would wait for files of up to 128 MiB.

## Left

- The token of a write whose record is lost is refused until `recover --force`, although its events are back.
- If an undecided row cannot be inserted on two replicas, because the disks are full or it overlaps a part
  without a copy, the whole shard waits for space or for `accept-loss`. Two remedies were rejected by reasoning. As a pending
  part, the row would follow later writes of its shipment in the feed, a wrong answer in place of a stall. Skipping the duplicate check against older parts
  needs the version at which the first writer checked it, which no part stores.
- With four or five replicas, two absent ones may be the only holders of a write, so the shard stays unconfirmed. Only a write quorum that is a majority
  would change that, and 4.0 accepts any two holders, so it needs a new cluster version.
- A forked member that was paused still answers reads for a second or two. Removing it at the resume would
  not help: etcd serves a local read without its peers, and a running member accepts appends before any launcher
  can commit the removal. A coordinator that has read such a record is a true witness of a lost one, and
  freezes the log.
