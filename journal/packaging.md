# Packaging

## The tool

The package is built by debhelper from the binary that `./waybill build` made. I did not try CPack;
it has no helper for systemd units or system users, so I would have written those maintainer scripts
by hand. A build takes 17 s on a loaded machine, and lintian then reports no error and no warning.

debhelper restarts services on an upgrade by default. On several machines at once that costs shards
their quorum, so it is off, and so is `needrestart` for these units. With `--no-start` debhelper also
omits the stop on removal and the `daemon-reload` after an installation, which I found by reading
the generated scripts. `prerm` and `postinst` add both.

## Debian's etcd service

`etcd-server` starts its own member on 127.0.0.1:2379. `Conflicts=etcd.service` would stop an etcd
that something else may need, and would let a start of that service stop Waybill's member. So the
launcher has other default ports, and the two run side by side.

## What was run

| check | result |
|---|---|
| `packaging/check-installation DEB`: a minimal Debian 12, an unprivileged user, with and without TLS, then a purge | Passed. |
| `packaging/check-installation --clone`: the same job from a `file://` clone that `./waybill` builds there, then `./waybill package` | Passed, in 12 minutes on 14 shared cores. |
| The units under systemd in QEMU, with the example files unchanged, and Debian's etcd running | Served a secured cluster. The node had its io_uring under the system call filter. |
| A missing configuration file | The unit failed once, with no restart. |
| Installing the package again; SIGKILL to the node; a purge | No pid changed; one restart; all three stopped, and the data remained. |

The QEMU run was done once, by hand; the automated test only analyzes the units.

## The manual on separate machines

The package was installed with `dpkg` on 12 virtual machines: three coordinator hosts, six nodes in
three racks, two spares and a client. They ran no systemd, so each unit's `ExecStart` ran as the user
`waybill`, without the sandbox. The load was `waybill bench --verify` over TLS, at 20,800 events/s and
1,250 lookups/s. Each row is one run, on 2 shared vCPUs a server and a tunnelled network.

| under load | longest wait of a write, ms | result |
|---|---|---|
| Nothing | 77 | |
| A key rotation, a certificate renewal, the first step of a CA rotation | 84 | No retry. |
| The other two steps, a node replacement, a coordinator replacement | 62 | 151 retries, no failure. |
| A rack loses power, twice | 693 | |
| Each coordinator host is paused for 8 s | 412 | No retry. |
| A rack is cut off from the others, but not from the client; then one way | 1,966 | Lookups waited up to 7.6 s. |
| Every server loses power, and starts 4 s later, with a retention of 7 min | 7,522 | 189 `unknown` quarantine entries, from which a restore inserted nothing. |

The two runs with faults found all 4,167,000 and 1,980,000 acknowledged events. `check_history.py` ran beside
the three rows before the last, and found no violation in 8,007 writes and 8,306 reads. Without load,
`recover` returned all 5,965,885 events and the keys after etcd was erased.

| did not work as written | change |
|---|---|
| A renewed `identity.pem` with its source's owner and mode, which is what the recommended `rsync` can leave, is unreadable to the servers. etcd then refused every new connection. | The manual gives the two commands. |
| `check_history.py` could not use TLS or a key. | It reads the commands' variables. |
| etcd warned about the mode 0750 of its directory. | 0700. |
| The cut-off rack's nodes stayed ready, and took 0.8 to 1.5 s for each refusal. | Only documented. A node cannot tell its own partition from the loss of all coordinators, when a 503 from `/readyz` would remove every node from a load balancer. Not measured: clients could avoid an endpoint after a slow 503. |

## Completion

A script could ask the binary at each keystroke. In a checkout the command is `./waybill`, which may
install packages and build, so the scripts are static tables that the binary derives from its flags.

## OpenAPI

The description is written by hand, because the route table knows neither types nor responses. The
test reads the table through the node's own error messages, and validates real responses with every
undescribed member forbidden. Its first run found one, `expired` in the reply of a quarantine restore.
