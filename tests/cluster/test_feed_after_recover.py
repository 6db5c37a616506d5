"""The events that `recover` or `accept-loss` inserts again keep their order in the feed."""

import json
import os
import signal

import pytest

from harness.disk_faults import copy_directory, flip_bit, list_part_files
from harness.erasure import retract_events
from harness.etcd import erase_etcd
from harness.events import make_event
from harness.health import get_problems
from harness.interrupted_recovery import interrupt_recovery
from harness.operations import save_bulk_events
from harness.releases import get_release_binary
from harness.single_shard import NODE_NAMES, merge_insert_parts
from harness.unmerged_parts import FIRST_RECORD_OFFSET
from harness.waiting import wait_until
from test_accepted_loss import damage_every_copy
from test_recover_unlisted import save_unjournaled_part

EVENT_COUNT = 12


def read_event_ids(api, **parameters):
    """Return the ids of all changes, and the next cursor. Each page ends within the shipment."""
    event_ids = []
    while True:
        page = api.get_response("/v1/changes", limit=5, **parameters).parse_json()
        parameters = {"cursor": page["next_cursor"]}
        if not page["changes"]:
            return event_ids, page["next_cursor"]
        event_ids += [int(change["event"]["event_id"]) for change in page["changes"]]


def save_events_and_recover(cluster, event_ids):
    api, pids = cluster.get_api(), cluster.get_pids()
    for event_id in event_ids:
        # The times descend, so that their order cannot stand in for that of the commits.
        api.save_events([make_event("S1", -event_id, event_id=str(event_id))])
    for pid in pids.values():  # Before a merge takes the insert parts.
        os.kill(pid, signal.SIGSTOP)
    cluster.kill_processes(*pids)
    erase_etcd(cluster)
    cluster.start_processes(*pids)
    cluster.run_command("recover")
    cluster.wait_until_healthy()


def test_feed_keeps_the_order_of_a_shipment_after_recover(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    for end_id in EVENT_COUNT, 2 * EVENT_COUNT:
        save_events_and_recover(cluster, range(end_id - EVENT_COUNT, end_id))
        event_ids, cursor = read_event_ids(api, start="oldest")
        assert event_ids == list(range(end_id))
    api.save_events([make_event("S1", 1, event_id="99")])
    page = api.get_response("/v1/changes", cursor=cursor, wait_ms=10_000).parse_json()
    assert [change["event"]["event_id"] for change in page["changes"]] == ["99"]


def return_pending_part(cluster, tmp_path, coordinator_binary=None):
    """Its only copy returns after a later event of one of its shipments.

    Return its events, and a cursor from between the later event and the return.
    """
    events = save_unjournaled_part(cluster, tmp_path)
    interrupt_recovery(cluster)
    segments_directory = cluster.get_data_directory("node-0") / "segments"
    copy_directory(segments_directory, tmp_path / "segments")
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    if coordinator_binary:
        names = list(cluster.list_processes("coordinator"))
        cluster.kill_processes(*names)
        cluster.run_command("local", "start", *names, "--binary", coordinator_binary)
    cluster.start_processes(*NODE_NAMES)
    wait_until(lambda: "parts_unavailable" in get_problems(cluster), "the report of the part")
    cluster.kill_processes("node-0")
    api = cluster.get_api("node-1")
    api.save_events([make_event(events[0]["shipment_id"], 0, status="last")])
    cursor = api.get_response("/v1/changes", start="now").parse_json()["next_cursor"]
    copy_directory(tmp_path / "segments", segments_directory)
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()
    return events, cursor


def test_feed_keeps_the_order_of_a_part_that_returns_after_recover(new_cluster, tmp_path):
    cluster = new_cluster
    part_events, cursor = return_pending_part(cluster, tmp_path)
    lines = cluster.run_command("changes").stdout.splitlines()
    events = [json.loads(line)["event"] for line in lines]
    shipment_id = part_events[0]["shipment_id"]
    statuses = [event.get("status") for event in events if event["shipment_id"] == shipment_id]
    assert statuses[-1] == "last"
    assert len(events) == len(part_events) + 1
    assert cluster.get_api().get_response("/v1/changes", cursor=cursor).status_code == 410


@pytest.mark.soak
def test_cursor_misses_no_returning_event_beside_coordinators_of_4_0(new_cluster, tmp_path):
    cluster = new_cluster
    events, cursor = return_pending_part(cluster, tmp_path, get_release_binary(4))
    response = cluster.get_api().get_response("/v1/changes", cursor=cursor, limit=len(events) + 1)
    assert len(response.parse_json()["changes"]) == len(events)


def test_feed_has_salvaged_events_before_later_ones(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    shipment_ids = list({event["shipment_id"] for event in save_bulk_events(cluster)})[:50]
    [part] = cluster.list_parts(0)
    cluster.run_command("local", "stop", *NODE_NAMES)
    damage_every_copy(cluster)
    # On another day, so that the duplicate check does not need the lost part.
    api.save_events([make_event(name, 40 * 86_400, status="last") for name in shipment_ids])
    body = {"shard": 1, "confirm": True, "parts": [part["id"]]}
    removal = api.run_query("/v1/parts/accept-loss", body)
    assert not removal.parse_json()["finished"]
    cursor = api.get_response("/v1/changes", start="now").parse_json()["next_cursor"]
    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert api.get_response("/v1/changes", cursor=cursor).status_code == 410
    lines = cluster.run_command("changes").stdout.splitlines()
    assert len(lines) == report["salvaged_events"] + len(shipment_ids)
    events = [json.loads(line)["event"] for line in lines]
    last_statuses = {event["shipment_id"]: event.get("status") for event in events}
    assert {last_statuses[name] for name in shipment_ids} == {"last"}


def lose_largest_part(cluster, damage_file):
    part_id = max(cluster.list_parts(0), key=lambda part: part["bytes"])["id"]
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name in NODE_NAMES:
        paths = list_part_files(cluster.get_data_directory(name))
        damage_file(next(path for path in paths if part_id in path.name))
    cluster.start_processes(*NODE_NAMES)

    def is_reported():
        cluster.get_api().run_query("/v1/verify", {})
        arguments = "accept-loss", "--shard=1", "--dry-run"
        return part_id in cluster.run_command(*arguments, expected_exit_code=None).stdout

    wait_until(is_reported, "the report of the lost part")


def test_second_accepted_loss_keeps_the_order_of_rows_from_the_copy_of_the_first(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    shipment_ids = [f"S{index}" for index in range(1000)]
    # The first copy has these, and they are outside the time range of the second lost part.
    retracted_events = [make_event(name, 0) for name in shipment_ids[::20]]
    api.save_events([make_event(name, 100, description=name * 9) for name in shipment_ids])
    api.save_events(retracted_events)
    merge_insert_parts(cluster, lambda: [make_event("other", 100)])
    retract_events(api, retracted_events)
    lose_largest_part(cluster, lambda path: flip_bit(path, path.stat().st_size // 4))
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    merge_insert_parts(cluster, lambda: [make_event("another", 100)])
    lose_largest_part(cluster, os.unlink)
    api.save_events([make_event(name, 40 * 86_400, status="last") for name in shipment_ids])
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    changes = map(json.loads, cluster.run_command("changes").stdout.splitlines())
    events = [change["event"] for change in changes if change["type"] == "event"]
    assert len(events) > len(shipment_ids) + 100
    last_statuses = {event["shipment_id"]: event.get("status") for event in events}
    assert {last_statuses[name] for name in shipment_ids} == {"last"}
