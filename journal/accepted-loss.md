# Accepting a loss, and merges that always fail

In release 1 a part without an intact copy blocked exports, backups and releases for good, and a merge that
always failed was planned again until writes stopped.

## Removing the part

The gateway asks every replica for its part list, and the coordinator removes what all of them lack. The
survey needs no fencing beyond the membership version, because a copy that appears later is quarantined.

A removal looks like a merge without outputs, after which a replica deletes its copy.

| option | outcome |
|---|---|
| Mark the edit | A replica with an old disk gets a snapshot, and never sees the edit. |
| Keep the lost ids in the manifest | That disk may hold the lost part's merge inputs instead, under other ids. |
| Keep the lost entries | Chosen. A retired part is quarantined if its versions, hashes and times overlap one, at no higher level. Beyond 64 entries the last is widened, which errs toward the quarantine. |

Salvage follows the removal, since the duplicate check refuses the rows before it. A merge with a salvaged
input would be atomic, but would have to bypass the row digest that guards every merge. If the command
dies in between, the rows stay in the quarantine.

A node that is down blocks the command, and no flag overrides that. The operator starts it with an empty
directory, which states that its disk is gone.

## Failing merges

Excluding the inputs for good would keep up to 1,024 insert parts in the backlog for the sake of one.
Rewriting each alone finds that one, but never ends if only the combination fails. So each input returns
at its own random time and joins the next merge. In the planner's test, one failing part among 50 is the
only one left after five simulated minutes.

A lack of space or peers excludes nothing. If every merge of a shard fails, writes still stop at the backlog
limit, because insert parts are held in memory.
