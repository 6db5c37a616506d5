"""Known bugs of reads."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from harness.api import NDJSON_CONTENT_TYPE, build_timeline_path
from harness.checker import BOUNDED_STALENESS_SECONDS
from harness.commands import run_waybill
from harness.events import encode_ndjson, make_batch
from harness.known_issues import mark_known_issue
from harness.operations import (
    STALLING_TRANSFER_RATE,
    get_operation,
    save_bulk_events,
    set_settings,
    submit_operation,
)
from harness.scenarios import list_replicas_writer_first
from harness.waiting import wait_until


@mark_known_issue("the restarted replica cannot rule out that the seed was promoted")
def test_reads_continue_without_a_seed_that_one_replica_has_not_heard_from(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    api = new_cluster.get_api()
    path = build_timeline_path(save_bulk_events(new_cluster)[0]["shipment_id"])
    set_settings(new_cluster, max_transfer_rate=STALLING_TRANSFER_RATE)
    operation_id = submit_operation(new_cluster, "replica", "add", "--shard", 1, "--node", "node-3")
    wait_until(lambda: get_operation(new_cluster, operation_id)["copied_bytes"], "a copied byte")
    new_cluster.kill_processes("node-3", "node-2")
    new_cluster.start_processes("node-2")
    wait_until(new_cluster.get_api("node-2").is_ready, "the readiness of node-2")
    new_cluster.kill_processes(*new_cluster.list_processes("coordinator"))
    time.sleep(BOUNDED_STALENESS_SECONDS)
    wait_until(lambda: api.send_request("GET", path).status_code == 200, "a bounded read", 3)


@mark_known_issue("a disk whose reads stay below the stall timeout is avoided only after a timeout")
def test_first_query_on_a_slow_disk_is_answered(new_cluster):
    new_cluster.bring_up("--shards=1")
    for _ in range(4):
        save_bulk_events(new_cluster)
    writer_name, follower_name, _ = list_replicas_writer_first(new_cluster, 0)
    api, pid = new_cluster.get_api(writer_name), new_cluster.get_pids()[follower_name]
    query = json.dumps({"aggregates": ["count"], "where": {"description": "a"}, "timeout_ms": 600})
    headers = {"Content-Type": "application/json"}
    command_line = ["strace", "-fqq", "-o/dev/null", "--trace=preadv2", f"--attach={pid}"]
    with subprocess.Popen([*command_line, "--inject=preadv2:delay_exit=50000"]) as tracer:
        try:
            status_path = Path(f"/proc/{pid}/status")
            wait_until(lambda: "TracerPid:\t0\n" not in status_path.read_text(), "the tracer")
            for _ in range(16):
                api.send_request("POST", "/v1/query", query, headers).parse_json()
        finally:
            tracer.terminate()


@mark_known_issue("a replica that is seeded between two attempts of a write gets no receipts")
def test_new_events_are_not_duplicates_after_their_shard_has_moved(isolated_cluster_with_spares):
    cluster = isolated_cluster_with_spares
    api, pid = cluster.get_api("node-6"), cluster.get_pids()["node-6"]
    api.save_events(make_batch(200))
    writer_names = [shard["writer"] for shard in cluster.get_status()["shards"]]
    merge_arguments = ("shard", "merge", 1, 2, "--wait", "--endpoint", cluster.get_api().url)
    body, headers = encode_ndjson(make_batch(200)), {"Content-Type": NDJSON_CONTENT_TYPE}
    with (
        contextlib.closing(api.open_connection()) as connection,
        cluster.network.drop_replies(writer_names, ["node-6"]),
    ):
        connection.request("POST", "/v1/events", body, headers)
        time.sleep(0.03)  # The node sends the rows, but has yet to miss the replies.
        os.kill(pid, signal.SIGSTOP)
        try:
            run_waybill(*merge_arguments)
        finally:
            os.kill(pid, signal.SIGCONT)
        counts = json.loads(connection.getresponse().read())
    assert counts.get("duplicates", 0) == 0, counts
