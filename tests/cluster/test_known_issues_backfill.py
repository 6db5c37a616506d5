"""Open bugs of live batches beside a backfill. See docs/known-issues.md."""

import concurrent.futures
import contextlib
import gzip
import time
import uuid

from harness.api import NDJSON_CONTENT_TYPE
from harness.backfill import post_beside_backfill
from harness.events import encode_ndjson, make_event
from harness.known_issues import expect_known_issue, mark_known_issue

BACKFILL_CLIENT_COUNT = 16


@mark_known_issue("a compressed batch shares parse_budget with the backfill")
def test_backfill_refuses_no_compressed_live_batch(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    api, replica_names = new_cluster.get_api("node-3"), new_cluster.list_replica_nodes(0)
    template = encode_ndjson(
        [
            make_event(f"PREFIX-{index}", note="x" * 250) | {"event_time": 1772716680000}
            for index in range(10_000)
        ]
    )
    deadline, refusals = time.monotonic() + 15, []

    def should_continue():
        return not refusals and time.monotonic() < deadline

    def send_backfill():
        while should_continue():
            with contextlib.suppress(OSError):
                api.post_body(template.replace("PREFIX", uuid.uuid4().hex).encode())
            time.sleep(0.1)

    def send_live_batches():
        headers = {"Content-Type": NDJSON_CONTENT_TYPE, "Content-Encoding": "gzip"}
        while should_continue():
            text = encode_ndjson([make_event("a") | {"event_time": int(time.time() * 1000)}])
            response = api.post_body(gzip.compress(text.encode()), headers=headers)
            if b"other large batches" in response.body:
                refusals.append(response.body)

    with concurrent.futures.ThreadPoolExecutor(BACKFILL_CLIENT_COUNT + 1) as executor:
        clients = [executor.submit(send_backfill) for _ in range(BACKFILL_CLIENT_COUNT)]
        clients.append(executor.submit(send_live_batches))
        while should_continue():  # The replicas get a fifth of their CPU time.
            with new_cluster.pause_processes(*replica_names):
                time.sleep(0.04)
            time.sleep(0.01)
    for client in clients:
        client.result()
    with expect_known_issue():
        assert not refusals


@mark_known_issue("the gateway classifies a batch by its first eight events")
def test_backfill_refuses_no_live_batch_that_starts_with_late_events(new_cluster):
    ages_seconds = [600] * 100 + [0] * 200
    ascending_status, descending_status = post_beside_backfill(
        new_cluster, [86400] * 2500, ages_seconds, ages_seconds[::-1]
    )
    with expect_known_issue():
        assert ascending_status != 429 or descending_status == 429
