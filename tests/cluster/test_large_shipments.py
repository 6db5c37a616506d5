"""The cost of the feed and of an export within one shipment of millions of events."""

import random
import time

import pytest

from harness.changes import Consumer
from harness.events import make_event
from harness.known_issues import expect_known_issue, mark_known_issue

pytestmark = pytest.mark.soak

EVENT_COUNT = 2_000_000
BATCH_SIZE = 50_000
MAX_SLOWDOWN = 5


@pytest.fixture
def single_shard_api(new_cluster):
    new_cluster.bring_up("--shards=1")
    return new_cluster.get_api()


def save_events(api, make_numbered_event):
    for first_index in range(0, EVENT_COUNT, BATCH_SIZE):
        indexes = range(first_index, first_index + BATCH_SIZE)
        api.save_events([make_numbered_event(index) for index in indexes])


def measure_page_seconds(api, shipment_count, time_indexes):
    consumer = Consumer(api, "now")
    consumer.read_page()
    save_events(
        api, lambda i: make_event(f"{shipment_count}-{i % shipment_count}", time_indexes[i] / 100)
    )
    durations = []
    for _ in range(20):
        start_time = time.monotonic()
        assert consumer.read_page(wait_ms=5000)
        durations.append(time.monotonic() - start_time)
    return min(durations)


def measure_feed_slowdown(api, time_indexes):
    spread_seconds = measure_page_seconds(api, EVENT_COUNT // 10, time_indexes)
    return measure_page_seconds(api, 1, time_indexes) / spread_seconds


def test_feed_page_costs_no_more_within_a_large_shipment(single_shard_api):
    assert measure_feed_slowdown(single_shard_api, range(EVENT_COUNT)) <= MAX_SLOWDOWN


@mark_known_issue("a part is sorted by time, so each of its blocks has changes of each page")
def test_feed_page_costs_no_more_within_a_shipment_of_random_times(single_shard_api):
    time_indexes = random.Random(1).sample(range(EVENT_COUNT), EVENT_COUNT)
    slowdown = measure_feed_slowdown(single_shard_api, time_indexes)
    with expect_known_issue():
        assert slowdown <= MAX_SLOWDOWN


@mark_known_issue("a part does not sort equal times by their order, so each page reads all of them")
def test_export_of_equal_times_costs_no_more(single_shard_api):
    def measure_export_seconds():
        start_time = time.monotonic()
        assert single_shard_api.get_response("/v1/export", consistency="strong").status_code == 200
        return time.monotonic() - start_time

    save_events(single_shard_api, lambda index: make_event("distinct", index / 100, number=index))
    distinct_seconds = measure_export_seconds()
    save_events(single_shard_api, lambda index: make_event("equal", number=index))
    equal_seconds = measure_export_seconds() - distinct_seconds
    with expect_known_issue():
        assert equal_seconds <= MAX_SLOWDOWN * distinct_seconds
