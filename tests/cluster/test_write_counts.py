"""The counts of a write whose gateway repeats it at another replica."""

import contextlib
import json
import os
import signal
import time

from harness.api import NDJSON_CONTENT_TYPE
from harness.commands import run_waybill
from harness.events import encode_ndjson, make_batch
from harness.recorded_load import record_load
from harness.scenarios import list_replicas_writer_first

PAUSE_COUNT = 6
PAUSE_SECONDS = 0.4  # Long enough for a gateway to turn to the next replica.


def test_new_events_count_as_inserted_while_writers_pause(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards=1", "--spare-nodes=1")
    with record_load(cluster) as load:
        load.history.has_exact_counts = True
        for _ in range(PAUSE_COUNT):
            writer_name = list_replicas_writer_first(cluster, 0)[0]
            with cluster.pause_processes(writer_name):
                time.sleep(PAUSE_SECONDS)
            load.wait_for_service()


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
