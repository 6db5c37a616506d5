# Replaced and unreadable files

## Replaced files

A volume was mounted over a running node's directory, and the node kept acknowledging writes into
the segment that it had open, which no restart would find. Any rename or removal has that effect.

| option | outcome |
|---|---|
| `inotify` | Not built: it is asynchronous, and reports no mount over a directory. |
| Polling alone | Not built: writes between two polls would be acknowledged. |
| `st_nlink` of the descriptor | Not built: it sees only a removal. |
| **Compare the path's inode with the descriptor's after each sync** | Chosen, with a poll for idle nodes. |

The comparison is two `statx` calls: 1.64 to 1.68 us of CPU time, beside 108 to 117 us for the write
and sync that it follows (`storage_benchmark`, three runs, load average above 100). Every change has
one response, a restart in place: the start-up path already handles an empty, old or foreign
directory, and the new incarnation holds nothing until it has caught up.

I first guarded only the part store. With mounts under running nodes, 7 of 400 simulator seeds then
failed: the journal, the topology or the start-up wrote into the new, empty directory, which had no
identity and was refused. Those writers now check first, and 1,000 seeds passed. A mutant without the
segment check first failed at seed 400, too rarely for a mutation test, so a unit test covers it.

## Unreadable files

`O_DIRECT` failed with `EINVAL`, and intact parts were quarantined as corrupt. Nearly every errno
had one status code, and three failures within 200 ms counted as damage. At start-up three immediate
failures replaced a segment with zeros.

Classifying errnos is not enough: `EIO` can be transient, and `EACCES` on one file is permanent. So an
unreadable part is replaced if it fails for 5 s *and* a probe of the same disk succeeds. It gets the
reason `unknown`, because a new enum value could not be stored before finalize. A running node does
not exit on a failed probe: a cause that all replicas share would become an outage. At start-up it does.
