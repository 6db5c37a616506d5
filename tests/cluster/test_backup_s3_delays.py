"""Backups in an S3 bucket whose requests are slow or delayed."""

import queue
import threading
import time

import pytest

from harness.commands import run_waybill
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import cancel_operation, get_operation, run_operation, submit_operation
from harness.s3 import BUCKET, needs_s3, run_s3_server
from harness.s3_proxy import RequestHandler, run_s3_proxy
from harness.single_shard import save_merged_part
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = [needs_s3, pytest.mark.soak]

LOCATION = f"s3://{BUCKET}/waybill"
SPACE_COUNT = 15
SPACE_INTERVAL_SECONDS = 2


@pytest.fixture
def proxy(tmp_path):
    with run_s3_server(tmp_path / "s3") as server, run_s3_proxy(server) as proxy:
        yield proxy


@pytest.fixture
def cluster(proxy, new_cluster):
    proxy.server.configure_nodes(new_cluster, proxy.url)
    new_cluster.bring_up("--shards", 1)
    save_merged_part(new_cluster)
    return new_cluster


def test_node_waits_for_a_slow_multipart_completion(cluster, monkeypatch):
    send_response, outcomes = RequestHandler.send_s3_response, queue.SimpleQueue()

    def send_completion_slowly(handler, status, headers, body, **options):
        request = handler.parse_s3_request()
        if status != 200 or not request.is_completion() or not request.path.endswith(".part"):
            send_response(handler, status, headers, body, **options)
            return
        declaration, separator, document = body.rpartition(b"?>")
        handler.send_response(status)
        handler.send_header("Content-Length", len(body) + SPACE_COUNT)
        handler.end_headers()
        try:
            handler.wfile.write(declaration + separator)
            for _ in range(SPACE_COUNT):
                time.sleep(SPACE_INTERVAL_SECONDS)
                handler.wfile.write(b" ")
            handler.wfile.write(document)
            outcomes.put("delivered")
        except ConnectionError:
            outcomes.put("disconnected")

    monkeypatch.setattr(RequestHandler, "send_s3_response", send_completion_slowly)
    submit_operation(cluster, "backup", LOCATION)
    outcome = outcomes.get(timeout=TIMEOUT_SECONDS)
    assert outcome == "delivered"


def test_delayed_lock_request_of_a_prune_blocks_no_backup(cluster, proxy):
    run_operation(cluster, "backup", LOCATION)
    forward_request = proxy.forward_request
    is_delayed, is_released, is_applied = (threading.Event() for _ in range(3))

    def delay_first_lock_request(request, body):
        if request.method != "PUT" or "/locks/" not in request.path or is_delayed.is_set():
            return forward_request(request, body)
        is_delayed.set()
        is_released.wait(TIMEOUT_SECONDS)
        response = forward_request(request, body)
        is_applied.set()
        return response

    proxy.forward_request = delay_first_lock_request
    try:
        run_waybill("backup", "prune", LOCATION, *proxy.server.make_flags(proxy.url))
    finally:
        is_released.set()
    assert is_applied.wait(TIMEOUT_SECONDS)
    operation_id = submit_operation(cluster, "backup", LOCATION)

    def is_backup_done():
        operation = get_operation(cluster, operation_id)
        print(operation["state"], operation["activity"])  # pytest shows it with --runxfail.
        return operation["state"] == "done"

    wait_until(is_backup_done, "the backup", timeout_seconds=30, poll_interval_seconds=2)


@mark_known_issue("the job that creates the lock outlives its cancelled task")
def test_backup_that_is_cancelled_before_its_lock_leaves_none(cluster, proxy):
    is_held, is_released = threading.Event(), threading.Event()

    def hold_lock_request(request):
        if request.method == "POST" and "/locks/" in request.path:
            is_held.set()
            is_released.wait(TIMEOUT_SECONDS)

    proxy.choose_fault = hold_lock_request
    operation_id = submit_operation(cluster, "backup", LOCATION)
    assert is_held.wait(TIMEOUT_SECONDS)
    cancel_operation(cluster, operation_id)
    is_released.set()
    time.sleep(10)
    with expect_known_issue():
        assert proxy.server.list_keys("waybill/locks/") == []
