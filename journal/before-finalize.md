# Safety before finalize

## Problem

An upgrade spends hours with every process on release 4 and cluster version 3. Each fix that waited for the finalize left its bug
open for that time. The rule is now: do the safe thing in version 3's formats, or refuse and name the finalize.

| bug | outcome |
|---|---|
| [A read after a rollback of etcd](bugs/rollback-before-finalize.md) | Fixed. The guess that it needed a format was wrong. |
| [Backups, reads and resends beside `accept-loss`](bugs/accept-loss-before-finalize.md) | Refused. |
| An interrupted `recover`, then the loss of every copy of a part that no journal lists | Open. |
| The byte order of times in extra fields, and the order of ties in an export | Open. |
| The counts of a resumed restore | Open. `uncertain_duplicates` is a stored field of the operation. |
| Ties that a salvage must move, and local times beyond 2,048 periods | Need part format 3, and the packed record. The salvage names the finalize. |

## The interrupted `recover`

It cannot be refused, because a finalize needs the log. Once the copies are gone, only a stored list of those parts tells that
history from one without the write. None of these was built:

| where the list could be | why not |
|---|---|
| `pending_parts`, if every process is upgraded | Any process may still go back. A coordinator of release 3 cannot resolve a part, which stops the upgraded replicas. Its checkpoint also skips a page without entries, so a resolved part can return. |
| `losses`, which version 3 has | It holds 64 parts and cannot be cleared, so each later `recover` would report them after a purge. |
| A file on each node | A new file is a new format, and a replica without its copy needs a new exchange with its peers. |
| The manifest's entries, with the [search for duplicates](duplicate-events.md) | A rollback before that search leaves events stored twice, and the failed attempt would decide the order of ties. |
| Nowhere: a replica that restarts during its restore vouches for nothing | A mere restart would then need `--allow-data-loss`. |

## The two orders

Both store nothing, so a gateway could use them while no process is outdated. But a replica can go back to release 3 before the
gateway learns of it. That replica ignores the request's flag, so the gateway would merge pages or minima of two orders, and a
cursor would outlive the rollback. Each reply would have to confirm the order, which release 4.0 does not do.
