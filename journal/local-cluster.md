# Tracking and stopping the processes of a local cluster

## Problem

`waybill local` exits after each command, so a later command must find the processes again, and
fault tests kill, pause and restart them from outside at any moment. A wrong answer to "is it
running?" either signals an unrelated process or leaves a node down without saying so.

## Tracking

| option | outcome |
|---|---|
| A supervisor daemon | Not built. It would be one more process that a test of "kill everything" must treat specially. |
| A pid file, written after the spawn | Not built. An `up` that is killed between the two leaves a process that holds its ports and that nothing can find. |
| A pid file with the start time and boot id, written while the forked child waits on a pipe | Chosen. The child exits if the pipe closes first. |

The next two points come from reasoning about proc(5); the simpler check was not measured. Directly
after `kill -9`, a process still looks alive, so `start` would skip it. A little later its main
thread is a zombie while other threads still hold its ports, so `start` would find them busy. Both
count as `exiting` (SIGKILL in `ShdPnd`, `PF_EXITING`, or a zombie with several threads), and `start`
waits for that state to end.

## Stopping etcd

On SIGTERM, an etcd 3.4.23 leader first transfers its leadership. Five alternating runs on a
one-shard cluster, on a 32-core machine that was also compiling (load average about 50):

| option | time in ms |
|---|---|
| SIGTERM to all three members at once; etcd only | 5537, 5552, 5554, 5583, 5583 |
| One member at a time, with SIGKILL after 500 ms; the whole of `local down` | 113, 187, 192, 113, 200 |

The second is used. SIGKILL alone would be quick too, but every restart would then be a crash
recovery.

## Start-up

A new cluster starts etcd and the coordinators, initializes them, and then starts the nodes. An
existing one starts everything at once. At 48 x 3 on the same busy machine, one run each: `up` took
2.4 s for a new cluster and 1.4 s for an existing empty one, and `down` took 0.25 s.

## Forgotten nodes

A forgotten node exits as soon as it tries to register, which `local up` used to treat as a failed
start. The options below were compared by reasoning, not by measurement.

- **Remove it from `cluster.json` in `node forget`.** The command may have reached the cluster through
  `--endpoint`, and then knows no directory. `add-node` could also pick the unusable name again.
- **Take a node that is absent from the status as forgotten.** A spare that has yet to register is
  absent too.
- **Ask the coordinators for their tombstones.** `up` starts everything, waits for a coordinator, and
  then waits only for the nodes without a tombstone. It needs no state in the directory, so it is used.
