# Narrow roles, revocations and file modes

In release 1 the keys of Prometheus and of producers could export every event without a log line.
Parts and backups had mode 0644, and `keys revoke` exited with 0 while a node still took the key.

**Roles** were compared as numbers, so a new one would outrank `admin` on a release 1 node. The
coordinator therefore refuses them before cluster version 2, and rights are now an explicit relation.

**The audit line** is written when the header is accepted. A line at the end could have the status, but
a crash would lose it. The log suppresses a message after 200 repetitions, which would have let cheap
calls hide an export, so audit lines are exempt. Refusals are not.

**A node without a coordinator** kept revoked keys. Letting keys expire without a coordinator would
close that fully, but would turn an outage of the coordinators into one of all reads. Refusing keys on
the minority side would do the same when two racks are down. Neither was built. Nodes instead fetch
revocations from each other, which costs no availability. Nodes that are cut off from all the rest
still keep their keys.

**Modes** come from one umask at the start of `main`, which also covers etcd and future files. A
fixed 077 would break a backup directory that nodes share through a group, and a fixed 007 would leave
files open to a group such as `users`. So the group keeps its rights only if the inherited umask
distinguishes it from other users. Existing data and backup trees are walked only while their root is
open, because a backup directory can have millions of files.

**The key lease** came later, because nodes that were cut off together kept a revoked key without a limit, and an
isolated node showed it its status and metrics. A lease that only a coordinator renews would end all reads in an
outage of the coordinators. One that most nodes renew too does not, and any majority includes a node that has a
revocation which half of the nodes have. Only nodes with a replica vote, so that drained, stopped nodes do not
count. It needs no new message: a poll without `known_version` gets the cluster id from release 3 too, which tells
a voter from an emptied node. The cost is that a secured cluster without a coordinator and without most nodes shows
no status and no metrics; the refusal has the number of nodes that answer.
