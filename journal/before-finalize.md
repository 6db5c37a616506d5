# Safety before finalize

## Problem

An upgrade spends hours with every process on release 4 and cluster version 3. Each fix that waited for the finalize left its bug
open for that time. The rule is now: do the safe thing in version 3's formats, or refuse and name the finalize.

| bug | outcome |
|---|---|
| [A read after a rollback of etcd](bugs/rollback-before-finalize.md) | Fixed. The guess that it needed a format was wrong. |
| [Backups, reads and resends beside `accept-loss`](bugs/accept-loss-before-finalize.md) | Refused. |
| [An interrupted `recover`](bugs/unfinalized-recover-hides-loss.md), then the loss of every copy of a part that no journal lists | Fixed with a file on each node. |
| [The byte order of times in extra fields, and the order of ties in an export](bugs/orders-before-finalize.md) | Fixed once every node is upgraded. An export must ask for it. |
| [The counts of a resumed restore](bugs/restore-counts-before-finalize.md) | Fixed. Release 3 ignores the two stored fields. |
| Ties that a salvage must move, and local times beyond 2,048 periods | Need part format 3, and the packed record. The salvage names the finalize. |

## The interrupted `recover`

It cannot be refused, because a finalize needs the log. Once the copies are gone, only a stored list of those parts tells that
history from one without the write. Only the chosen option was built:

| where the list could be | verdict |
|---|---|
| `pending_parts`, if every process is upgraded | Any process may still go back. A coordinator of release 3 cannot resolve a part, which stops the upgraded replicas. Its checkpoint also skips a page without entries, so a resolved part can return. |
| `losses`, which version 3 has | It holds 64 parts and cannot be cleared, so each later `recover` would report them after a purge. |
| The recovered topology | It must fit into one record of 1 MiB, and after a split the list can have all parts of a shard. |
| **A file on each restoring node** | Chosen. It was first rejected as a new format that needs a new exchange. Both were wrong: release 3 never opens the file, and the survey's request for copies is the exchange, which release 3 answers too. |
| The manifest's entries, with the [search for duplicates](duplicate-events.md) | A rollback before that search leaves events stored twice, and the failed attempt would decide the order of ties. |
| Nowhere: a replica that restarts during its restore vouches for nothing | A mere restart would then need `--allow-data-loss`. |

The file needs no record of progress. A replica reports its restore only if it has inserted each listed part itself, or another
node of that recovery has an intact copy. That node has either inserted it, or will make the same check. The list means something only while
the log has restoring replicas, which every release maintains, so a rollback cannot leave a shard waiting.

The price of having no record: if every copy is destroyed after one replica has inserted the part and before the last has reported,
`recover` reports a loss that is none. An uninterrupted run in version 3 did that already.

## The two orders

Both store nothing, so a gateway can use them while no node is outdated. But a replica can go back to release 3 before the
gateway learns of it, and a cursor outlives a rollback. That replica ignores the request's flag, so the gateway would merge pages
or minima of two orders.

| option | verdict |
|---|---|
| Send these requests with message version 4, which release 3 refuses | Rejected by reasoning. It needs a version for each call in the RPC layer, and ends the rule that every frame before finalize is readable. |
| **Each reply confirms the order** | Chosen. Without the confirmation the next replica is asked. Release 4.0 sends none, so it counts as outdated here. |
| Refuse these reads while a node is outdated | Rejected. It fails every range on an extra field and every export throughout the roll, although most are right, and the gateways of release 3 answer them anyway. |

A scan without a range on an extra field keeps release 3's cursor, so a rollback does not end it.

An export's client computes its own cursor. One that follows release 3's manual computes `e1` from any line. If it had received
ties in the timeline's order and then resumed on a node that was rolled back, release 3 would continue in row order, and silently skip or
repeat ties. No later release can prevent that, except by not sending that order to such a client. So the request must name `e2`.
