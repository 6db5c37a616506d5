"""Known bugs of reads."""

import contextlib
import json
import os
import signal
import time

from harness.api import NDJSON_CONTENT_TYPE, build_timeline_path
from harness.checker import BOUNDED_STALENESS_SECONDS
from harness.commands import run_waybill
from harness.events import encode_ndjson, make_batch
from harness.known_issues import mark_known_issue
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
    wait_until(lambda: api.send_request("GET", path).status_code == 200, "a bounded read", 3)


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
