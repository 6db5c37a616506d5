# The cluster clock across pauses

## Problem

After a node or the appending coordinator resumed from SIGSTOP, `latest` omitted an acknowledged write, even with its
token and `strong`. Its default `to` comes from the cluster's time, and that time had fallen back by the length of the pause.

Both legs dated a sample by its arrival. A paused node applied a reply from before the pause. A resumed coordinator
forwarded the heartbeats in its sockets to the new appender, where they replaced newer ones.

## Options

| option | result |
|---|---|
| Date a reply by its request alone | Rejected on paper: a pause before the request is answered then moves the time forward, which is worse for order stamps and erasure. |
| Ignore slow replies | Needs a threshold that is tight for accuracy and loose for a slow etcd. |
| Sequence numbers alone | They stop the forwarded heartbeats, but not those that no newer one supersedes. The mutation `undated_heartbeat` is this design, and the simulator catches it. |
| The appender polls each node's clock | Rejected on paper: a second path beside the heartbeats, which needs a connection to every node. |
| Intervals (chosen) | A sample lies between its request and its arrival, and changes the estimate only if it contradicts it. |

`RemoteClock` implements the interval rule for both legs. A heartbeat has no request, so the previous reply serves as one:
it carries the appender's monotonic time, and the node returns that plus the time since. The first heartbeat to a new
appender is therefore undated, and a takeover lacks a median for one more heartbeat.

The survey among nodes existed for appenders of releases 1 and 2. Release 3 starts it only under those, so its method is gone.

## The uses of a heartbeat

| use | an old heartbeat |
|---|---|
| Median, retention's cutoff, a backup's name | Supplies no time. Before, it lowered the cutoff's target, which never deleted an event early. |
| Replica, disk and link reports | Is dropped if superseded. Otherwise it is the last that is known, and `safe-to-stop` calls the nodes anyway. |
| Stored retention revision, topology version, complete version | States a fact that stays true for the run. |
| Liveness | Keeps a dead node `up` for 2 s. Dating it was rejected: a node behind a slow link would be down, and would be rebuilt. |

## Limits

- Release 3 sends no date, so the fix is complete only when all nodes and coordinators are upgraded.

## Pauses that stop the monotonic clock

No local reading shows such a pause, and it can only make an estimate too low.

| option | result |
|---|---|
| Each `latest` waits for a new median | Rejected on paper: a guarded append for each request, and no answer without a coordinator. |
| Read without a bound, and confirm the time only if an event lies beyond it | Rejected on paper: every shipment with a planned event costs two reads and an append. |
| The shard's last order stamp as a lower bound | Rejected on paper: a stamp from a wrong median stays in the future for good. |
| The time travels with the manifest (chosen) | No further message. A bound is never passed on, and the next median drops it. |

A coordinator that the node has not used before, and that has no median, brings a manifest without a time. The replica then
first needs a reply from a peer or a median. The mutations `gateway_time_only`, `unconfirmed_time` and `undetected_stopped_clock` are the behaviour before. What remains is the limit of
`bounded` reads: a replica whose clock has stopped and that has received no message since cannot know that it is stale.
