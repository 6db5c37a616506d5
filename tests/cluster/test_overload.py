"""An overload causes no refusal for another producer, and the operator sees its resource."""

import concurrent.futures
import contextlib
import gzip
import re
import threading
import time
import uuid

import pytest

from harness.api import NDJSON_CONTENT_TYPE
from harness.browser import start_browser
from harness.events import encode_ndjson, make_batch, make_event
from harness.waiting import wait_until

BACKFILL_CLIENT_COUNT = 32


def encode_aged_batch(ages_seconds):
    events = [
        event | {"event_time": int((time.time() - age_seconds) * 1000)}
        for event, age_seconds in zip(make_batch(len(ages_seconds)), ages_seconds, strict=True)
    ]
    return encode_ndjson(events).encode()


@pytest.fixture
def overloaded_api(new_cluster):
    """The API of a node without replicas, while a backfill overloads the only shard."""
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    api, replica_names = new_cluster.get_api("node-3"), new_cluster.list_replica_nodes(0)
    template = encode_ndjson(
        [
            make_event(f"PREFIX-{index}", note="x" * 250) | {"event_time": 1772716680000}
            for index in range(2500)
        ]
    )
    has_ended = threading.Event()

    def send_backfill():
        while not has_ended.is_set():
            with contextlib.suppress(OSError):
                api.post_body(template.replace("PREFIX", uuid.uuid4().hex).encode())

    def slow_replicas():
        while not has_ended.wait(0.02):
            with new_cluster.pause_processes(*replica_names):
                time.sleep(0.04)

    def is_saturation_reported():
        problems = api.get_response("/v1/cluster").parse_json()["problems"]
        return any(problem["kind"] == "saturated" for problem in problems)

    with concurrent.futures.ThreadPoolExecutor(BACKFILL_CLIENT_COUNT + 1) as executor:
        tasks = [executor.submit(send_backfill) for _ in range(BACKFILL_CLIENT_COUNT)]
        tasks.append(executor.submit(slow_replicas))
        try:
            wait_until(is_saturation_reported, "a saturated resource in the status")
            yield api
        finally:
            has_ended.set()
    for task in tasks:
        task.result()


def test_backfill_refuses_no_live_batch(overloaded_api):
    headers = {"Content-Type": NDJSON_CONTENT_TYPE, "Content-Encoding": "gzip"}
    partly_late_ages_seconds = [600] * 30 + [0] * 60
    for _ in range(3):
        responses = [
            overloaded_api.post_body(gzip.compress(encode_aged_batch([0])), headers=headers),
            overloaded_api.post_body(encode_aged_batch(partly_late_ages_seconds)),
            overloaded_api.post_body(encode_aged_batch(partly_late_ages_seconds[::-1])),
        ]
        assert [response.body for response in responses if response.status_code != 200] == []


def test_status_page_and_metric_name_the_saturated_resource(new_cluster, overloaded_api):
    summary = "the cluster's write capacity is saturated"

    def fetch_saturated_status():
        status = overloaded_api.get_response("/v1/cluster", history=10).parse_json()
        return any(problem["summary"] == summary for problem in status["problems"]) and status

    status = wait_until(fetch_saturated_status, "the saturated write capacity in the status")
    wait_until(
        lambda: summary in new_cluster.run_command("status", expected_exit_code=None).stdout,
        "the saturated write capacity in the command's output",
    )
    # The series of the alert WaybillSaturated.
    pattern = r'^waybill_overloaded_requests_total\{resource="cluster_writes"\} [1-9]'
    assert re.search(pattern, overloaded_api.get_response("/metrics").body.decode(), re.MULTILINE)
    with start_browser() as browser:
        browser.open_page(overloaded_api.url)
        browser.replace_status(status)
        assert summary in browser.get_text("#verdict").lower()
