"""The counts of a write that its gateway or its client repeats."""

import contextlib
import json
import os
import select
import signal
import time

from harness.api import NDJSON_CONTENT_TYPE, retry_request
from harness.commands import run_waybill, run_waybill_json
from harness.events import encode_ndjson, make_batch, make_shipment_id
from harness.network import start_isolated_cluster
from harness.operations import list_shard_ids, run_operation
from harness.recorded_load import record_load
from harness.relay import relay_connections
from harness.scenarios import list_replicas_writer_first
from harness.waiting import wait_until

EVENT_COUNT = 200
COMMIT_SECONDS = 1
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


def list_nodes_with_replicas(cluster):
    shards = cluster.get_status()["shards"]
    return {replica["node"] for shard in shards for replica in shard["replicas"]}


def test_new_events_are_not_duplicates_after_their_shard_has_moved(isolated_cluster_with_spares):
    cluster = isolated_cluster_with_spares
    api, pid = cluster.get_api("node-6"), cluster.get_pids()["node-6"]
    replica_names = list_nodes_with_replicas(cluster)
    merge_arguments = ("shard", "merge", 1, 2, "--wait", "--endpoint", cluster.get_api().url)

    def merge_during_write():
        """Return None, without a merge, unless the pause is between commit and response."""
        api.save_events(make_batch(EVENT_COUNT))
        status = make_shipment_id()
        body = encode_ndjson(make_batch(EVENT_COUNT, status=status))
        writer_names = {shard["writer"] for shard in cluster.get_status()["shards"]} - {None}
        with (
            contextlib.closing(api.open_connection()) as connection,
            cluster.network.drop_replies(writer_names, ["node-6"]),
        ):
            connection.request("POST", "/v1/events", body, {"Content-Type": NDJSON_CONTENT_TYPE})
            time.sleep(0.03)  # The node sends the rows, but has yet to miss the replies.
            os.kill(pid, signal.SIGSTOP)
            try:
                has_response = select.select([connection.sock], [], [], COMMIT_SECONDS)[0]
                stored_count = cluster.get_api().count_events(where={"status": status})
                if has_response or stored_count < EVENT_COUNT:
                    return None
                run_waybill(*merge_arguments)
            finally:
                os.kill(pid, signal.SIGCONT)
            return json.loads(connection.getresponse().read())

    counts = wait_until(merge_during_write, "a pause after the commits of a write")
    assert list_nodes_with_replicas(cluster) != replica_names
    assert counts["duplicates"] == counts.get("uncertain_duplicates", 0), counts
    reported_count = counts["inserted"] + counts["duplicates"] + len(counts.get("unsaved", []))
    assert reported_count == EVENT_COUNT, counts


def test_repeated_write_is_no_duplicate_beside_a_fourth_replica(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1, "--spare-nodes=2") as cluster:
        cluster.run_command("replica", "add", "--shard", 1, "--node", "node-3", "--wait")
        api = cluster.get_api("node-4")
        for _ in range(5):
            cluster.wait_until_healthy()
            api.save_events(make_batch(1))
            writer_name, *other_names = list_replicas_writer_first(cluster, 0)
            holder_name = "node-1" if writer_name == "node-2" else "node-2"
            other_names.remove(holder_name)
            with (
                cluster.network.delay_packets([holder_name], other_names, 0.004),
                cluster.network.partition_one_way([writer_name], [*other_names, "node-4"]),
            ):
                counts = json.loads(api.post_events(make_batch(10)).body)
            assert counts.get("duplicates", 0) == counts.get("uncertain_duplicates", 0), counts


def post_with_key(api, events, key):
    """Return inserted, duplicates and uncertain_duplicates."""
    headers = {"Content-Type": NDJSON_CONTENT_TYPE, "Idempotency-Key": key}
    body = encode_ndjson(events).encode()
    counts = retry_request(lambda: api.post_body(body, headers=headers)).parse_json()
    return counts["inserted"], counts["duplicates"], counts.get("uncertain_duplicates")


def test_idempotency_key_repeats_the_counts_or_declares_them_uncertain(new_cluster):
    cluster, events = new_cluster, make_batch(50)
    cluster.bring_up("--shards", 1)
    writer_name, *other_names = list_replicas_writer_first(cluster, 0)
    cluster.get_api(writer_name).save_events(events[:10])
    for name in (writer_name, *other_names):
        assert post_with_key(cluster.get_api(name), events, "first") == (40, 10, None)
    assert post_with_key(cluster.get_api(), events, "second") == (0, 50, None)

    cluster.kill_processes(*other_names, writer_name)
    cluster.start_processes(*other_names, writer_name)
    cluster.wait_until_healthy()
    assert post_with_key(cluster.get_api(), events, "first") == (0, 50, 50)
    later_events = make_batch(50)
    assert post_with_key(cluster.get_api(), later_events, "third") == (50, 0, None)
    run_operation(cluster, "shard", "split", *list_shard_ids(cluster))
    assert post_with_key(cluster.get_api(), later_events, "third") in [(50, 0, None), (0, 50, 50)]
    assert cluster.get_api().count_events() == 100


def test_ingest_counts_the_events_of_a_lost_response_as_inserted(api):
    events = make_batch(20)
    api.save_events(events[:5])
    with relay_connections(api.url, transform_reply=lambda _offset, _data: None) as url:
        arguments = "ingest", "-", "--endpoint", url
        summary = run_waybill_json(*arguments, input_text=encode_ndjson(events))
    assert (summary["inserted"], summary["duplicates"]) == (15, 5)
