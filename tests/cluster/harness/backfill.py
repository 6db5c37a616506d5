"""Posts batches while a backfill has filled its window."""

import concurrent.futures
import contextlib
import time

from harness.events import encode_ndjson, make_batch


def encode_aged_batch(ages_seconds):
    events = [
        event | {"event_time": int((time.time() - age_seconds) * 1000)}
        for event, age_seconds in zip(make_batch(len(ages_seconds)), ages_seconds, strict=True)
    ]
    return encode_ndjson(events).encode()


def post_beside_backfill(cluster, backfill_ages_seconds, *live_ages_seconds):
    """Return the status code of each live batch. A batch is given as the ages of its events."""
    cluster.bring_up("--shards=1", "--spare-nodes=1")
    replica_names = cluster.list_replica_nodes(0)
    api = cluster.get_api("node-3")
    backfill_bodies = [encode_aged_batch(backfill_ages_seconds) for _ in range(8)]
    api.post_body(backfill_bodies.pop())
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        # The gateway takes a reply that it reads after WriteWindow::kStallDelay for a queue delay.
        with contextlib.ExitStack() as gateway_pause:
            with cluster.pause_processes(*replica_names):
                delayed_write = executor.submit(api.post_body, backfill_bodies.pop())
                time.sleep(0.15)
                gateway_pause.enter_context(cluster.pause_processes("node-3"))
            time.sleep(1.3)
        delayed_write.result()
        # The pause fills the congested window without a CPU overload.
        with cluster.pause_processes(*replica_names):
            for body in backfill_bodies:
                executor.submit(api.post_body, body)
            time.sleep(0.2)
            live_writes = [
                executor.submit(api.post_body, encode_aged_batch(ages_seconds))
                for ages_seconds in live_ages_seconds
            ]
            time.sleep(0.2)
    return [write.result().status_code for write in live_writes]
