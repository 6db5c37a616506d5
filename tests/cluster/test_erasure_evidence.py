"""An erasure removes only what a request has asked for, and only if that request has committed."""

import datetime
import json
import time

import pytest

from harness.api import NDJSON_CONTENT_TYPE, retry_request
from harness.backups import list_stored_parts
from harness.clocks import WRONG_CLOCK_PATH
from harness.cluster import reserve_cluster
from harness.erasure import erase_shipments, retract_events
from harness.events import encode_ndjson, make_batch, make_event
from harness.operations import add_node_beside, run_operation
from harness.single_shard import NODE_NAMES, list_entries, save_merged_part
from harness.snapshots import quarantine_parts
from harness.waiting import wait_until


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def quarantine_refused_erasure(cluster, shipment_id):
    """The writer stores the part without a second holder, and every node then crashes."""
    writer_name = cluster.get_status()["shards"][0]["writer"]
    api = cluster.get_api(writer_name)
    body = json.dumps({"shipment_ids": [shipment_id], "to": "2026-04-01T00:00:00Z"})
    headers = {"Content-Type": "application/json"}
    with cluster.pause_processes(*{*NODE_NAMES} - {writer_name}):
        api.send_request("POST", "/v1/shipments/erase", body, headers).parse_error(503)
        cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes(*NODE_NAMES)
    cluster.wait_until_healthy()
    api.save_events(make_batch(1))
    wait_until(lambda: list_entries(cluster), "a quarantine entry")


@pytest.mark.parametrize("command", ["quarantine restore", "recover --force"])
def test_refused_erasure_is_not_repeated_from_the_quarantine(cluster, command):
    api = cluster.get_api()
    events = [make_event("S1", index) for index in range(10)]
    api.save_events(events[:5])
    quarantine_refused_erasure(cluster, "S1")
    api.save_events(events[5:])
    output = cluster.run_command(*command.split()).stdout
    assert api.get_timeline("S1")["events"] == events
    if command == "quarantine restore":
        assert "Skipped 1 erasure" in output
    result = cluster.run_command("quarantine", "purge", "--all", expected_exit_code=1)
    assert "lacks at least 1 of its erasures" in result.stdout + result.stderr


def test_fast_clocks_beside_an_absent_node_erase_no_future_event(cluster):
    names = ["node-0", *cluster.list_processes("coordinator")]
    cluster.kill_processes(*names, "node-2")
    environment = {"LD_PRELOAD": WRONG_CLOCK_PATH, "WAYBILL_CLOCK_OFFSET_SECONDS": "50"}
    cluster.run_command("local", "start", *names, environment=environment)
    # Without the time that it got before the restart.
    api = cluster.get_api("node-0")
    wait_until(api.is_ready, "the readiness of node-0")
    to_time = datetime.datetime.fromisoformat(erase_shipments(api, ["S1"])["to"])
    assert to_time.timestamp() <= time.time() + 1


def test_replaced_node_does_not_count_toward_the_majority_of_clocks(cluster):
    run_operation(cluster, "node", "replace", "node-2", add_node_beside(cluster, "node-2"))
    cluster.run_command("local", "stop", "node-0", "node-1", "node-2")
    wait_until(
        lambda: [node["state"] for node in cluster.get_status()["nodes"]].count("down") == 3,
        "three absent nodes",
    )
    # The new run has no earlier median.
    cluster.start_processes("node-0")
    api = cluster.get_api()
    api.save_events([make_event("S1")])
    erase_shipments(api, ["S1"])
    assert api.get_timeline("S1")["events"] == []


def test_ingest_does_not_get_the_receipt_of_a_retraction(cluster):
    api, events = cluster.get_api(), make_batch(10)
    headers = {"Content-Type": NDJSON_CONTENT_TYPE, "Idempotency-Key": "derived-from-the-body"}

    def post_events(path):
        body = encode_ndjson(events).encode()
        return retry_request(lambda: api.send_request("POST", path, body, headers)).parse_json()

    post_events("/v1/events/retract")
    result = post_events("/v1/events")
    assert (result["inserted"], result["erased"]) == (0, len(events))


def test_foreign_quarantine_entries_return_no_erased_event(new_cluster, tmp_path):
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        events, _ = save_merged_part(source)
        erase_shipments(source.get_api(), [events[0]["shipment_id"]])
        retract_events(source.get_api(), [events[1]])
        run_operation(source, "backup", tmp_path / "backups")
        expected_count = source.get_api().count_events()
    new_cluster.bring_up("--shards", 1)
    # The target's own event of the erased shipment stays.
    new_cluster.get_api().save_events([events[0] | {"status": "own"}])
    quarantine_parts(new_cluster, list_stored_parts(tmp_path / "backups").values())
    new_cluster.run_command("quarantine", "restore", "--allow-foreign")
    assert new_cluster.get_api().count_events() == expected_count + 1
    new_cluster.run_command("quarantine", "purge", "--all")
