# One release at a time

## Problem

Release 3 ran beside releases 1 and 2, in three cluster versions. About 20 of its 56 known bugs
needed a running older process or an unfinalized cluster. Each fix of such a bug was a workaround in
the new binary for code that could not change, and each had a remaining case: 23 `Feature`
constants, and clock surveys, zone votes and copier tracking that existed for nothing else.

## Options

| option | result |
|---|---|
| Keep patching the mixed cases. | Rejected. Several bugs are in the old binary itself, such as a release 1 node that reuses a damaged backup file. |
| Refuse to start on version 1 or 2, with no other way. | Rejected. A stopped cluster would then need a release 3 binary for good. |
| Rewrite the old files with a migration tool. | Rejected. Log and metadata formats 1 to 3 share one encoding, so one log record is enough. |
| Serve versions 3 and 4, and raise a stopped cluster offline. | Chosen. |

This does not fix the hop from 2 to 3. Its hazards are in `docs/upgrades.md`.

## Design

- **A coordinator appends nothing below version 3** (`Appender::SubmitCommand`), and answers requests
  with the next step. So no node registers, and a node changes no file before it has registered.
  A new process also registers with a minimum of 3, so an older coordinator refuses it.
- **The refusal is `kUnavailable`.** A permanent error would stop the nodes of an older cluster that
  reach one wrongly upgraded coordinator. The new nodes also keep running, which `recover` needs.
- **The offline finalize is a series of ordinary records**: cancellations, new incarnations, then the
  version. All but the last have the old format and do no checkpoint work, so the old release can
  continue after a crash. It goes through the appender, and not around it as `recover` does, so that
  every rule for a record still applies.
- **A probe is not enough.** A paused process does not answer, and would wake with a valid
  incarnation. Hence the new incarnations. The probe only gives the operator a clear refusal.

## What did not work

These were rejected from the code, and not built.

- Recognizing an older process by its registration nonce misses one that waits to register.
- Recognizing it by a refused message version fails, because `RpcClient` turns that refusal into
  `kUnavailable`. The probe is a method that only release 4 serves.
- Treating the state as a frozen log would advise `waybill recover`, which is the wrong step.
- Sending the request through a node needs its API keys, which an unregistered node cannot know to
  be current. The command only takes the coordinators' addresses from a node.

## What release 3 needs beside release 4

Message version 1, in which every process speaks until it has registered; the formats of version 3;
and a finalize request that names its target, because a release 3 node would choose 3.

## Two tests that failed by chance

- `test_either_finalize_or_a_rollback_wins` found a real defect: the refusal did not name the
  rolled-back process. The command guessed from two answers of different nodes. It now sends one
  request, the coordinator decides, and a refusal that names nobody is retried.
- `test_upgrades_and_rollbacks_during_maintenance` forbade any new quarantine entry during minutes of
  load, but a stall causes a takeover, which rightly leaves an uncommitted part. It now requires that
  reason and a logged takeover for each entry. A model reviewer found that too weak, because a
  graceful handover logs a takeover too. Near a restart, the test also requires a logged stall.

## A defect that repetition found

In 2 of 13 runs on two loaded CPUs, `local up` named the reason for which etcd had waited at its
start instead of the next step: the coordinator replaced every status error with that reason.

## Fixtures

A crashed cluster of each release, with its etcd data, takes about 50 KB as a sparse `tar.zst`. The
data contains ports, so the tests open it in a private network namespace.
