# The cluster fault suite

## Problem

The first process-fault tests ran `waybill bench --verify` and counted events at the end. That load
retries until it succeeds, so a retry can hide a lost write, and the tests had no network or disk
faults. The suite was written from the promises, independently of the product's code.

## The checker

Events are immutable values and the store is a growing set, so no search for a linearization is
needed. For each event the checker derives four facts: when it was first sent, acknowledged and
read, and its least token. They give each read a set that it must contain and one that it may.

- A third of the batches are never retried. Their outcome stays unknown, so an event that one read
  returns and the final export lacks proves a read of an uncommitted part.
- A token is compared as a string with every write's token, whenever that write was acknowledged.
  This is stricter than checking only a client's own writes.
- The shard of an event is computed with libxxhash, so a wait for service can name the shards.

## Telling connections apart

| option | outcome |
|---|---|
| One address or namespace for each process | Not built: `waybill local` binds 127.0.0.1, and clients do not choose a source address. |
| A TCP proxy for each pair | Not built: servers advertise one address to all peers, and a proxy acknowledges data that the peer never gets. |
| A cgroup match | Not built: it changes the machine's cgroup tree. |
| A group id for each process | Chosen. One nftables rule copies the socket's group id into the conntrack mark, which also covers replies and the packets of closed sockets. |

Dropping every packet in one direction also drops TCP acknowledgements, so requests soon stop as
well. `drop_replies` drops only segments with PSH, so requests keep arriving and commit unanswered.

## What it found

**A deadlock in the etcd launcher**, in one of the first six random runs. A member with an old
directory rejoined as a learner, and a voter was killed before the learner had replayed the log. The
voter's launcher then waited until the test timed out, and etcd had no quorum. Polling `/members`
during a rejoin showed why: until it replays its own addition, a joining etcd lists itself as in
`--initial-cluster`, as a voter. The launcher counted two running voters, and waited for them to
elect a leader. Such entries have a name and no client URLs, and no longer clear the learner flag.

**`local up` failed once in about 180 cluster starts.** A learner joined before the first member had
decided etcd's cluster version, and exited with "incompatible with current running cluster". The
launcher now waits until a running member reports a version. The race was not reproduced on demand.

No run lost, doubled or altered an event, or returned a read below its consistency level.

| random runs | faults | stored events | writes | reads | result |
|---|---|---|---|---|---|
| 6 x 60 s | | | | | the deadlock above |
| 6 x 240 s | 673 | 666,378 | 53,810 | 69,499 | passed |
| 8 x 150 s, after the fix, with total etcd loss | 416 | 697,904 | 56,835 | 66,271 | passed |
| 8 x 240 s | 587 | 873,659 | 74,067 | 88,349 | passed |
| 6 x 180 s | 471 | 656,561 | 54,402 | 70,875 | passed |

The last three rows include 15 erasures and 20 rollbacks of all etcd members. The 32-core machine had
a load average of 100 to 180 then, so their timings say little: shards with a quorum served a median
of 0.4 s after the faults were in place, and at worst after 6.7 s, client timeouts included.

## Can it fail?

Five defects were compiled into the product, one at a time, and a few tests were run on each.

| defect | caught by | missed by |
|---|---|---|
| Reads ignore tokens | `test_isolated_replica_serves_no_outdated_read`; 30 s of random faults (`token_not_honored`) | |
| `bounded` allows 60 s | `test_isolated_replica_serves_no_outdated_read` | 30 s of random faults |
| One holder suffices | `test_only_copy_lost`, `test_merge_of_uncommitted_part` | |
| No head check at commit | 30 s of random faults (parts became unavailable) | `test_ambiguous_commit[etcd_to_coordinator]` |
| Parts are deleted, not quarantined | `test_merge_of_uncommitted_part` | |

So a short random run does not replace the named scenarios.

## Mistakes in the suite

- **A fault that misses its write proves nothing.** The commit scenarios therefore look for the
  interrupted part on the disks, and repeat until they have found it. `test_false_safety_stop` never
  did at first, and timed out: with its peers paused, the node did not store the write unless earlier
  writes had gone through it. On a loaded machine `test_only_copy_lost` needed 66 s, because a
  background batch usually took the one part in flight. Delaying the writers by 0.5 s gave 18 s.
- **A paused node absorbed the load.** All eight clients soon waited on it for their 6 s timeout. Each
  node now gets two requests at a time.
- **`ss --processes` reads the descriptors of every process on the machine.** Some connection resets
  took over a minute. The tool now matches the socket inodes of the one process.
