"""Open bugs of live batches beside a backfill. The README's known issues describe each."""

import concurrent.futures
import contextlib
import time

from harness.events import encode_ndjson, make_batch
from harness.known_issues import mark_known_issue


def encode_aged_batch(ages_seconds):
    events = [
        event | {"event_time": int((time.time() - age_seconds) * 1000)}
        for event, age_seconds in zip(make_batch(len(ages_seconds)), ages_seconds, strict=True)
    ]
    return encode_ndjson(events).encode()


@mark_known_issue("the gateway classifies a batch by its first eight events")
def test_backfill_refuses_no_live_batch_that_starts_with_late_events(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    replica_names = new_cluster.list_replica_nodes(0)
    api = new_cluster.get_api("node-3")
    backfill_bodies = [encode_aged_batch([86400] * 2500) for _ in range(8)]
    live_ages_seconds = [600] * 100 + [0] * 200
    api.post_body(backfill_bodies.pop())
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        # The gateway takes a reply that it reads after WriteWindow::kStallDelay for a queue delay.
        with contextlib.ExitStack() as gateway_pause:
            with new_cluster.pause_processes(*replica_names):
                delayed_write = executor.submit(api.post_body, backfill_bodies.pop())
                time.sleep(0.15)
                gateway_pause.enter_context(new_cluster.pause_processes("node-3"))
            time.sleep(1.3)
        delayed_write.result()
        # The pause fills the congested window without a CPU overload.
        with new_cluster.pause_processes(*replica_names):
            for body in backfill_bodies:
                executor.submit(api.post_body, body)
            time.sleep(0.2)
            live_writes = [
                executor.submit(api.post_body, encode_aged_batch(ages_seconds))
                for ages_seconds in (live_ages_seconds, live_ages_seconds[::-1])
            ]
            time.sleep(0.2)
    ascending_status, descending_status = (write.result().status_code for write in live_writes)
    assert ascending_status != 429 or descending_status == 429
