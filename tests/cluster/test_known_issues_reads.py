"""Known bugs of reads."""

import time

from harness.api import build_timeline_path
from harness.changes import Consumer
from harness.checker import BOUNDED_STALENESS_SECONDS
from harness.events import make_event
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import (
    run_operation,
)
from harness.waiting import wait_until


@mark_known_issue("the absent replica may have committed a write through a coordinator")
def test_three_of_four_replicas_serve_reads_without_a_coordinator(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    run_operation(new_cluster, "replica", "add", "--shard", 1, "--node", "node-3")
    api, path = new_cluster.get_api(), build_timeline_path("A")
    new_cluster.kill_processes("node-3", *new_cluster.list_processes("coordinator"))
    time.sleep(BOUNDED_STALENESS_SECONDS)
    with expect_known_issue():
        wait_until(lambda: api.send_request("GET", path).status_code == 200, "a bounded read", 3)


@mark_known_issue("each page decodes all of a shipment's rows, which are not in commit order")
def test_feed_page_costs_no_more_within_a_large_shipment(new_cluster):
    event_count, batch_size, max_slowdown = 2_000_000, 50_000, 5
    new_cluster.bring_up("--shards=1")
    api = new_cluster.get_api()

    def measure_page_seconds(shipment_count):
        consumer = Consumer(api, "now")
        consumer.read_page()
        for first_index in range(0, event_count, batch_size):
            indexes = range(first_index, first_index + batch_size)
            events = [
                make_event(f"{shipment_count}-{i % shipment_count}", i / 100) for i in indexes
            ]
            api.save_events(events)
        durations = []
        for _ in range(20):
            start_time = time.monotonic()
            assert consumer.read_page(wait_ms=5000)
            durations.append(time.monotonic() - start_time)
        return min(durations)

    spread_seconds, seconds = measure_page_seconds(event_count // 10), measure_page_seconds(1)
    with expect_known_issue():
        assert seconds <= max_slowdown * spread_seconds
