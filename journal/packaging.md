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

## Completion

A script could ask the binary at each keystroke. In a checkout the command is `./waybill`, which may
install packages and build, so the scripts are static tables that the binary derives from its flags.

## OpenAPI

The description is written by hand, because the route table knows neither types nor responses. The
test reads the table through the node's own error messages, and validates real responses with every
undescribed member forbidden. Its first run found one, `expired` in the reply of a quarantine restore.
