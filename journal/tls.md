# TLS

## Problem

Every port needs TLS. At 48 x 3 a node has 286 connections, the cluster has 20,000, and it passes
about 230,000 small messages a second at its CPU budget. A peer that is silent for 175 ms counts as
failed, and a restarted rack reconnects all at once.

**Every figure here is from a 32-vCPU machine with a load average of 60 to 180 from other work.**
CPU shares and ratios within a table mean something; latencies mostly do not. Nothing was measured
at 48 x 3. For that, on an idle machine:

```sh
build/tls_cost
benchmarks/cluster/steady_load.py --duration 40 --preload-seconds 10 [--secure]
```

## Where it sits

`TlsStream` wraps a `TcpStream`, and `Network::CreateTlsNetwork` gives a view whose streams use it.
These choices were reasoned, not measured:

- A wrapper above `Network` could flush only from a timer, and would encrypt on a coordinator's event
  loop instead of its network threads. Below it, the end of an event is known, so the messages of one
  event share a record.
- A handshake step runs on a worker. 96 reconnections on the event loop would stall it for 50 to
  100 ms.
- A client starts its handshake only once TCP has connected. Otherwise the probes of a stopped rack,
  23,000 a second, would each generate a key.
- Sessions are not resumed. Connections last, and a restart, the one case with many handshakes,
  loses the tickets.

## Handshake

I expected 1.5 ms for both ends together, and measured over 8.

| key exchange | CPU for both ends, ms |
|---|---|
| the system's order, which on this machine starts with P-384 | 8.5, 8.1, 9.7 |
| X25519 first | 1.7, 2.0, 2.0 |

OpenSSL 3.0 has only generic code for P-384. A third of what remains is its parsing of the peer's
certificate, so no CA certificate is sent.

20,000 handshakes are still 20 to 40 CPU-seconds, and connections were opened by the first request
that needed them. A node now connects to the others in the background, 50 a second. Lookup p99 in
the first three seconds of load on a new 16 x 3 cluster:

| | ms |
|---|---|
| plaintext | 16, 12, 11 |
| TLS, connecting on demand | 795, 1008, 125 |
| TLS, connecting ahead | 150, 18, 27 |

That is one run each. In the round before, both TLS runs were overloaded throughout; see below. The
150 ms probably include the driver's own handshakes.

## Records: an own layer was built, measured and removed

With `SSL_write` and `SSL_read` (commit "Use TLS on every port, and create certificates with one
command"), OpenSSL took 14% of the nodes' CPU at 8 x 3, and AES-GCM itself under a third of that. The
rest was flat: buffers, BIO calls, parameter look-ups, all on cold state. The kernel here has no TLS
module. So the commit "Encrypt the records of mutual TLS connections directly" added `TlsRecords`:
after a mutual TLS 1.3 handshake, it took the traffic secrets, freed the `SSL` object and called the
cipher itself.

| | OpenSSL's records | `TlsRecords` |
|---|---|---|
| 200 bytes sent and received, one connection, us | 2.4, 1.5, 2.3 | 1.0, 0.7, 1.1 |
| the same over 5,000 connections, us | 6.2, 6.3, 8.5 | 2.9, 2.8, 4.1 |
| memory for one end of a mutual connection, KB | 23 | 2.7 |
| OpenSSL in the nodes' CPU at 8 x 3, with handshakes | 14.4%, 14.1% | 12.4% |
| OpenSSL on the event loops at 16 x 3, overloaded | 12.5%, 14.0% | 9.9%, 9.7%, 10.0% |

A loop of bare cipher calls had suggested a factor of four, and the result is two. In the cluster
the gain is 2 to 3.5 points, because HTTP and the cipher remain. It should grow with the shard count,
which multiplies the internal messages of a batch.

The commit "Let OpenSSL handle every TLS record" removed it. It passed its tests against OpenSSL in
both roles and against Go's implementation in etcd, but it was 250 lines of security-critical
protocol code that gets none of OpenSSL's audits and fixes, and it needed the traffic secrets through
the key log callback. That is too much to maintain for 2 to 3.5 points of CPU. By the table above,
OpenSSL's records also cost a node with 286 connections about 6 MB.

## Total cost

These runs were made before `TlsRecords` was removed, so the present cost is a little higher.

At 16 x 3 and half the standard load, in two consecutive runs of 10 s, with API keys:

| cores | nodes | coordinators | etcd | largest node, MiB |
|---|---|---|---|---|
| plaintext | 2.60 | 0.23 | 0.50 | 40 |
| secured | 3.21 | 0.23 | 0.50 | 47 |

`rack_restart.py --shards 8 --parts 200 --duration 14 --down-seconds 2 --load-factor 0.3`, one run
each, without a retry or a failure:

| | cores | ack p99, ms | lookup p99, ms | rack ready after, s |
|---|---|---|---|---|
| plaintext | 1.5 | 23 | 4.5 | 0.50 |
| secured | 2.0 | 34 | 5.7 | 0.66 |

When other work left the 16 x 3 cluster about three cores, the secured one fell behind, and its
acknowledged rate dropped to a few percent of the offered rate. Handshakes were 2 to 6% of its CPU, so
they were not the main cause. An 8 x 3 cluster pinned to three busy cores at 1.5 times the standard
load collapsed in plaintext too, for 11 s against 34 s, and the sampled errors were "shard is
overloaded" and timeouts. This was not pursued.

## etcd and gRPC

From the source of etcd 3.4.23 (`pkg/transport/listener.go`) and the headers of gRPC 1.51:

- etcd reads its certificate and key at every handshake, and its CA file once. So a host's certificate
  and key share one file, which a rename replaces, and a CA rotation restarts each member twice.
  Cross-signing would save only the first restart.
- etcd can require one DNS name of its clients and one of its peers. Roles are therefore DNS names.
  With that check, etcd's own JSON gateway failed to connect and logged each retry; it is off.
- etcd compares a peer's source address with its certificate. That is off, since the role suffices.
- gRPC's `SslCredentials` are fixed. Its file watcher is experimental, and would bypass our
  validation, so the coordinator opens new channels when it has accepted new files.

## Not done

There is no revocation, and an established connection outlives its certificate. Closing connections
at each rotation would cause 20,000 handshakes and fail the calls in flight.

## Intermediate CAs

OpenSSL ends a chain only at a self-signed certificate, so an intermediate needed its root in
`ca.pem`, which admitted everything under that root. There are three verifiers. Ours sets
`X509_V_FLAG_PARTIAL_CHAIN`. gRPC 1.51 has no such option, but reads `TRUSTED CERTIFICATE` blocks, whose
explicit trust has the same effect. Go trusts any certificate in its pool.

That alone would leave open the files that users of release 1 had to write. So a CA that has issued another
CA of the same file is no anchor, and etcd gets a filtered copy. The price is that one file cannot trust a
root's own leaves beside one of its intermediates.

## Cold pages

In a profile of 24 x 3 with API keys, `libcrypto` took 10.2% of the loops and `libssl` 3.9%; their allocations, our streams and
the keys took about 3%. Many samples were in trivial functions such as `BIO_ctrl`, which suggests misses on the libraries' pages
of 4 KiB. Linked statically, OpenSSL shares the executable's huge pages, and the loops took 1.9% and 5.7% less CPU time, in two runs on an
overloaded host. That was not kept: Debian's fixes of OpenSSL would need a new package of Waybill.

On a quiet machine, `waybill bench` at 48 x 3 then took 19.8, 19.3 and 19.5 cores with TLS and keys, against 14.7, 13.7 and 13.9 in
plaintext, in alternating runs of 10 s. **That is 1.35 to 1.41 times, where the goal is 1.15.** The ack p99 was 115 to 291 ms against 42 to
44, and the lookup p99 102 to 139 against 2.6 to 2.8; these include the driver's handshakes. The shares above explain only about half of the additional
cores. [A later measurement](cpu-budget.md#tls) without the handshakes gave 1.25 to 1.30.
