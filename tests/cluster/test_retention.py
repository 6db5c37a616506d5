"""Retention through the CLI and HTTP, and under crashes and wrong clocks."""

import datetime
import json
import time
from pathlib import Path

from harness import disk_faults
from harness.commands import BINARY_PATH, run_on_terminal, start_waybill
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, sort_events
from harness.network import start_isolated_cluster
from harness.operations import run_operation
from harness.retention import (
    DAY,
    get_current_time,
    get_cutoff,
    get_retention,
    make_aged_events,
    save_merged_events,
)
from harness.waiting import wait_until

# Puts the wall clock of a process 400 days ahead.
WRONG_CLOCK_PATH = BINARY_PATH.with_name("libwaybill_wrong_clock.so")
RETENTION_PATH = "/v1/retention"
RETENTION_OFF = {
    "duration": "off",
    "duration_seconds": None,
    "cutoff": None,
    "ingest_cutoff": None,
    "revision": 0,
}


def assert_only_stored(cluster, events):
    for name in cluster.list_processes("node"):
        api = cluster.get_api(name)
        assert sort_events(api.export_events()) == sort_events(events)
        assert api.count_events() == len(events)
    query = {"where": {"status": "in_transit"}, "limit": 1000}
    response = api.run_query("/v1/query", query, consistency="strong").parse_json()
    assert sort_events(response["events"]) == sort_events(events)
    query = {"group_by": ["day"], "aggregates": ["count"]}
    rows = api.run_query("/v1/query", query, consistency="strong").parse_json()["rows"]
    assert sum(row["count"] for row in rows) == len(events)


def list_files_with(cluster, events):
    """Return the files of all nodes that hold the description of one of events."""
    texts = [event["description"].encode() for event in events]
    paths = []
    for node in cluster.list_processes("node").values():
        for path in Path(node["data_dir"]).glob("*/*"):
            try:
                contents = path.read_bytes()
            except FileNotFoundError:
                paths.append(path)  # A recycled segment has a new name.
                continue
            if any(text in contents for text in texts):
                paths.append(path)
    return paths


def check_guards(cluster):
    """The cluster has 100 events that are 20 days old, and 100 newer ones."""
    api = cluster.get_api()
    for text, cause in [("3m", "minutes as min"), ("30", "with a unit"), ("0d", "1s to")]:
        result = cluster.run_command("retention", "set", text, "--yes", expected_exit_code=1)
        assert cause in result.stderr
        error = api.run_query(RETENTION_PATH, {"duration": text}).parse_error(400)
        assert cause in error["message"]
    api.run_query(RETENTION_PATH, {"duration": 30}).parse_error(400)
    api.run_query(RETENTION_PATH, {}).parse_error(400)
    api.run_query(RETENTION_PATH, {"duration": "7y", "revision": 5}).parse_error(400)

    message = cluster.run_command("retention", "set", "3d", expected_exit_code=1).stderr
    assert "permanently deletes" in message and "of 200 stored events" in message
    assert "--yes" in message
    assert (
        "confirm" in api.run_query(RETENTION_PATH, {"duration": "3d"}).parse_error(409)["message"]
    )
    plan = cluster.run_json_command("retention", "set", "3d", "--dry-run", "--yes")["plan"]
    assert plan["min_expired_events"] <= 100 <= plan["max_expired_events"]
    run_on_terminal(
        "retention",
        "set",
        "3d",
        "--dir",
        cluster.directory,
        input_text="no\n",
        expected_exit_code=1,
    )


def check_old_events_are_invalid(cluster, old_event):
    """Return the valid events that it has saved."""
    api = cluster.get_api()
    [new_event] = make_aged_events(1, DAY)
    message = api.post_events([new_event, old_event]).parse_error(400)["message"]
    assert "line 2" in message and "event_time" in message and "retention cutoff" in message
    assert api.get_timeline(new_event["shipment_id"])["events"] == []

    result = api.save_events([new_event, old_event], on_invalid="report")
    assert (result["inserted"], result["duplicates"]) == (1, 0)
    [rejection] = result["rejected"]
    assert (rejection["line"], rejection["field"]) == (2, "event_time")

    csv_text = f"shipment_id,event_time\nS1,{old_event['event_time']}\n"
    assert "retention cutoff" in api.post_body(csv_text, "text/csv").parse_error(400)["message"]

    [boundary_event] = make_aged_events(1, DAY)
    boundary_event["event_time"] = get_retention(cluster)["cutoff"]
    result = cluster.run_command(
        "ingest", "-", input_text=json.dumps(old_event), expected_exit_code=1
    )
    assert "retention cutoff" in result.stderr
    api.save_events([boundary_event])
    return [new_event, boundary_event]


def test_commands_reads_writes_and_cleanup(cluster):
    api = cluster.get_api()
    assert get_retention(cluster) == cluster.get_status()["retention"] == RETENTION_OFF
    assert api.get_response(RETENTION_PATH).parse_json() == RETENTION_OFF
    # One batch, so that each shard has one part with events on both sides of the cutoff.
    old_events = make_aged_events(100, 20 * DAY)
    kept_events = make_aged_events(99, 2 * DAY) + make_aged_events(1, -400 * DAY)
    api.save_events(old_events + kept_events)
    assert list_files_with(cluster, old_events[:5])

    check_guards(cluster)
    assert get_retention(cluster) == RETENTION_OFF
    assert "Retention is 30d" in cluster.run_command("retention", "set", "30d").stdout
    assert_only_stored(cluster, old_events + kept_events)

    start_time = get_current_time()
    run_on_terminal("retention", "set", "3d", "--dir", cluster.directory, input_text="yes\n")
    cutoff = get_cutoff(cluster)
    assert start_time - 4 * DAY < cutoff <= get_current_time() - 3 * DAY
    assert "Retention is 3d" in cluster.run_command("status").stdout
    old_id = old_events[0]["shipment_id"]
    assert api.get_timeline(old_id, consistency="bounded")["events"] == []
    assert api.get_latest([old_id]) == {old_id: None}
    assert_only_stored(cluster, kept_events)

    # Neither a longer duration nor turning retention off moves the cutoff back.
    for duration in ("7y", "off"):
        retention = api.run_query(RETENTION_PATH, {"duration": duration}).parse_json()
        assert datetime.datetime.fromisoformat(retention["cutoff"]) == cutoff
    kept_events += check_old_events_are_invalid(cluster, old_events[0])
    wait_until(lambda: not list_files_with(cluster, old_events[:5]), "the removal of expired bytes")
    assert_only_stored(cluster, kept_events)
    assert cluster.run_json_command("quarantine", "list")["entries"] == []


def list_parts_on_disks(cluster):
    nodes = cluster.list_processes("node").values()
    return {path for node in nodes for path in disk_faults.list_part_files(Path(node["data_dir"]))}


def test_expiry_survives_crashes_a_split_and_a_recovery(cluster, tmp_path):
    batches = {}
    for age_days in (40, 30, 20):
        batches[age_days] = make_aged_events(200, age_days * DAY)
        save_merged_events(cluster, batches[age_days])
        if age_days == 40:
            oldest_paths = list_parts_on_disks(cluster)
    kept_events = make_aged_events(200, DAY)
    cluster.get_api().save_events(kept_events)
    absent_name = cluster.list_replica_nodes(1)[2]
    cluster.run_command("local", "stop", absent_name)

    # Each kill comes after the log has the cutoff, and normally before the shards have it.
    coordinator_names = list(cluster.list_processes("coordinator"))
    node_names = [name for name in cluster.list_processes("node") if name != absent_name]
    api = cluster.get_api(node_names[0])
    for days, names in [
        (35, coordinator_names),
        (25, node_names),
        (15, coordinator_names + node_names),
    ]:
        arguments = ("retention", "set", f"{days}d", "--yes", "--dir", cluster.directory)
        with start_waybill(tmp_path / "set", *arguments):
            wait_until(
                lambda expected=f"{days}d": (
                    api.get_response(RETENTION_PATH).parse_json()["duration"] == expected
                ),
                "the new duration",
            )
            cluster.kill_processes(*names)
        cluster.start_processes(*names)
        wait_until(api.is_ready, "the readiness of the gateway")
        del batches[days + 5]
        expected_count = len(kept_events) + sum(map(len, batches.values()))
        wait_until(lambda count=expected_count: api.count_events() == count, "the expiry")

    cluster.start_processes(absent_name)
    cluster.wait_until_healthy()
    wait_until(
        lambda: oldest_paths.isdisjoint(list_parts_on_disks(cluster)),
        "the deletion of expired parts",
    )
    assert cluster.run_json_command("quarantine", "list", "--node", absent_name)["entries"] == []
    run_operation(cluster, "shard", "split", cluster.get_status()["shards"][0]["id"])
    assert_only_stored(cluster, kept_events)

    retention = get_retention(cluster)
    cluster.kill_processes(*cluster.list_processes("node"))
    erase_etcd(cluster)
    cluster.start_processes(*cluster.list_processes("node"))
    wait_until(lambda: cluster.get_status()["freeze_reason"], "the freeze")
    cluster.run_command("recover")
    cluster.wait_until_healthy()
    assert get_retention(cluster) == retention
    assert_only_stored(cluster, kept_events)
    api.post_events(make_aged_events(1, 16 * DAY)).parse_error(400)
    cluster.run_command("verify")


def restart_with_wrong_clocks(cluster, names):
    environment = {"LD_PRELOAD": WRONG_CLOCK_PATH}
    cluster.kill_processes(*names)
    cluster.run_command("local", "start", *names, environment=environment)
    cluster.wait_until_healthy()


def wait_for_advance(cluster):
    cutoff = get_cutoff(cluster)
    wait_until(lambda: get_cutoff(cluster) > cutoff, "an advance of the cutoff")


def test_wrong_clocks_expire_nothing(cluster):
    events = make_aged_events(100, datetime.timedelta(0))
    cluster.get_api().save_events(events)
    coordinator_names = list(cluster.list_processes("coordinator"))
    restart_with_wrong_clocks(cluster, coordinator_names)
    cluster.run_command("retention", "set", "1h")
    wait_for_advance(cluster)
    assert get_cutoff(cluster) <= get_current_time() - datetime.timedelta(hours=1)

    # With every clock wrong, only the rate limit remains.
    start_seconds = time.monotonic()
    wait_for_advance(cluster)
    wait_for_advance(cluster)
    initial_cutoff = get_cutoff(cluster)
    restart_with_wrong_clocks(cluster, list(cluster.list_processes("node")))
    for _ in range(2):
        restart_with_wrong_clocks(cluster, coordinator_names)
        wait_for_advance(cluster)
    advance_seconds = (get_cutoff(cluster) - initial_cutoff).total_seconds()
    assert advance_seconds <= 1.1 * (time.monotonic() - start_seconds)
    # This also proves that the clocks are wrong.
    assert (
        "100 of 100" in cluster.run_command("retention", "set", "1h", expected_exit_code=1).stderr
    )
    assert_stored_once(cluster.get_api().export_events(), events)


def send_confirmed_duration(api, duration):
    body = json.dumps({"duration": duration, "confirm": True, "revision": 0})
    return api.send_request("POST", RETENTION_PATH, body, {"Content-Type": "application/json"})


def test_set_does_not_succeed_while_a_shard_serves_expired_events(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 2, "--spare-nodes=1") as cluster:
        names, api = cluster.list_replica_nodes(0), cluster.get_api("node-6")
        api.save_events(make_aged_events(100, 2 * DAY))
        with cluster.network.block_connections(names, list(cluster.list_processes("coordinator"))):

            def is_refused():
                response = send_confirmed_duration(api, "1d")
                if response.status_code == 200:  # A slow coordinator has yet to raise the cutoff.
                    retention = response.parse_json()
                    assert retention["cutoff"] != retention["ingest_cutoff"]
                    return False
                return "reads may return expired events" in response.parse_error(503)["message"]

            wait_until(is_refused, "the refusal")
            wait_until(is_refused, "the refusal of a repeated request")
        wait_until(lambda: send_confirmed_duration(api, "1d").status_code == 200, "the success")
        response = api.run_query("/v1/query", {"aggregates": ["count"]})
        assert response.parse_json()["rows"] == [{"count": 0}]
