# Host names

With a lookup of 3 s, or a first address that drops packets, no node ever connected. The RPC client
replaces a silent connection after 2 s, which cancelled the lookup, or began again at the first address.

Longer timeouts in each client would slow failure detection, and only move the limit. Instead the event
loop's resolver owns the lookup, and keeps its result for the next connection. A connection waits at most
50 ms for a refresh, which is below a probe's timeout. Attempts at the addresses overlap. RPC, the
commands' HTTP client and the launcher's probes share that code.

gRPC resolves and connects by itself, and its channel outlives the calls. It was expected to need a
fix too, and did not: in `test_host_names.py` it connects after the lookup, or 2 s later for a dead first
address. etcd's connections to its peers are beyond our reach, so the manual recommends IP addresses.

A rolling upgrade on separate machines then showed two more faults of this kind. A restarted etcd member
never started, because the launcher's new comparison of logs opened a new channel for each attempt of
600 ms. And each lookup took 2 to 3 s, though `/etc/hosts` had the name: the machines had no DNS server,
and gRPC's default resolver (c-ares) waited for one. The launcher now keeps that channel until it has an
answer, and gRPC uses `getaddrinfo`, as everything else does. The test restarts a member.
