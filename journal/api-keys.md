# API keys and browser checks

Figures are medians of three runs of `build/gateway_benchmark`, on a 32-core machine with SHA
instructions and a load average of 60, so they are noisy. The rest is reasoning unless it says
otherwise.

## Where the keys live

A key file on each node would need a copy to 144 machines for each rotation, with no moment at which
the operator knows that it is done. The topology already reaches every node five times a second, is
stored on each node's disk, and is rebuilt by `waybill recover`. So the set of digests is one field
of it. A delta carries the set only when it has changed; otherwise each of the 48 registrations of
a rack restart would send up to 37 KB of keys to every node.

A plain SHA-256 suffices, because a key has 256 random bits. A password hash would cost milliseconds
a request and protect nothing more.

Three cases could bring a revoked key back, and each got a rule:

| case | rule |
|---|---|
| A delayed copy of the creation arrives after the revocation. | The set keeps the last 1,024 revoked ids, and refuses them. |
| etcd returns from an old copy, and no journal proves it, because the cluster was idle. | A registering node sends its set's version. A higher one than the log's freezes the log. |
| A recovery ranks topologies by their shards, and the winner has older keys. | The keys are merged separately: the newest set, less what any node has revoked. |

## The cost on the hot path

| header check of a lookup: route, origin and key | ns |
|---|---|
| no keys | 70 |
| 1 key | 264 |
| 256 keys | 186 |

One key cannot cost more than 256, so the noise is about 80 ns. At 30,500 requests a second, either
is below 1% of one core. I had planned to cache the verdict per connection, and dropped that: it
could save about 0.4% of a core, and would need invalidation.

| digest of one key | ns |
|---|---|
| `SHA256()`, which OpenSSL 3 routes through a provider lookup | 614 |
| `SHA256_Init`, `Update` and `Final`, which are deprecated | 116 |

## The revocation bound

A hard bound needs a lease: a node that has not heard from a coordinator for some time refuses all
keys. That would turn each coordinator outage into a read outage for exactly the secured clusters, and
Waybill promises the opposite. Instead the coordinator holds its reply until every node's heartbeat
shows the new version, for at most a second, and names the others. A change needs one heartbeat to
learn the set and one to report it. Three runs of each command, with TLS, at a load average of 115:

| command | seconds |
|---|---|
| `keys create`, 3 nodes | 0.39 to 0.41 |
| `keys create`, 144 nodes | 0.50 |
| `keys revoke`, 144 nodes with 256 keys | 0.47 to 0.48 |

The opposite error matters as much. A node that was paused during a creation would answer the new
key with a 401, which no client retries. So a node calls a key unknown only if a current coordinator
answered it in the last second, and otherwise answers 503. With the one-second wait above, no 401 can
follow the reply.

An export can run for hours, so the key is checked again before each chunk.

## Failing closed

A node with an empty directory cannot know whether its cluster has keys, so it answers 503 until it
has registered. That took away `GET /v1/cluster` from such a node, which used to explain why it could
not register; the 503 now carries that reason.

The first version of the check let a request without a key send 64 MiB to `/healthz` or to an unknown
path. I noticed that before I ran it. Any body now needs a key.

`local up` used to poll `/v1/cluster`, which would have failed for good on a cluster whose first key
was created with curl. It now asks the coordinators.

## Browsers

A required `Content-Type` already forces a preflight for most POSTs, but not for the routes without a
body, and it does nothing against DNS rebinding. `Origin` and `Sec-Fetch-Site` cover the former. The
latter leaves only `Host` as evidence: a rebound page is same-origin, and browsers send no
`Sec-Fetch-*` to a plain HTTP name. An IP address cannot be rebound, so addresses pass and names
need a list. The port is ignored for the sake of SSH forwards.

I thought that this finished the job, until I listed the other ports of a local cluster. etcd serves
a JSON API on its client port with `Access-Control-Allow-Origin: *`, and ignores the `Content-Type`.
A `text/plain` POST with a foreign `Origin` read the key count of the coordinators' log, so any page
could have deleted the log too. etcd's CORS list only adds headers and refuses nothing, so the launcher
now turns that API off. The test harness had used it, and now runs `etcdctl`.
