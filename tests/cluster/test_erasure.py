"""Every read obeys erasures and retractions, whenever the events arrive."""

import json
import re

import pytest

from harness.api import build_timeline_path
from harness.changes import Consumer, save_and_merge_events
from harness.erasure import (
    erase_shipments,
    list_files_with,
    make_secret_events,
    request_erasure,
    request_retraction,
    retract_events,
)
from harness.events import (
    decode_ndjson,
    encode_ndjson,
    format_time,
    make_batch,
    make_event,
    make_shipment_id,
    make_timeline,
)
from harness.upgrades import replace_binary, start_previous_release
from harness.waiting import wait_until

CENTURY_SECONDS = 100 * 365 * 86_400


def assert_every_read_has(api, shipment_id, events):
    """The shipment's events have their id as customer_id, and are in the past."""

    def run_query(**members):
        query = {"where": {"customer_id": shipment_id}, **members}
        return api.run_query("/v1/query", query, consistency="strong").parse_json()

    assert api.get_timeline(shipment_id)["events"] == events
    assert api.get_timeline(shipment_id, order="desc")["events"] == events[::-1]
    assert api.get_latest([shipment_id]) == {shipment_id: events[-1] if events else None}
    assert run_query()["events"] == events
    assert run_query(where={"shipment_id": shipment_id})["events"] == events
    assert run_query(source="latest")["events"] == events[-1:]
    assert run_query(aggregates=["count"])["rows"] == [{"count": len(events)}]
    exported_events = api.export_events()
    assert [event for event in exported_events if event["shipment_id"] == shipment_id] == events
    assert api.count_events() == len(exported_events)  # From the parts' stored counts.


@pytest.mark.parametrize("state", ["unsent", "inserted", "merged"])
def test_reads_and_resends_obey_erasures(shared_cluster, api, state):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, index, customer_id=shipment_id) for index in range(10)]
    tie = events[9] | {"status": "corrected"}
    batch = [*events, tie, *make_batch(200)]
    consumer = Consumer(api)
    if state == "inserted":
        api.save_events(batch)
    elif state == "merged":
        save_and_merge_events(shared_cluster, batch)
        api.save_events([events[9], tie])
    consumer.read_all()
    bounds = {"from": format_time(2), "to": format_time(6)}
    assert erase_shipments(api, [shipment_id], **bounds)["to"] == bounds["to"]
    retract_events(api, [events[0], events[9]])
    result = api.save_events([*batch, events[0]])
    assert result["erased"] == 7
    assert result["duplicates"] == (7 if state == "unsent" else len(batch) + 1)
    assert result["inserted"] + result["duplicates"] == len(batch) + 1
    assert "erased" not in api.save_events([tie])

    for name in shared_cluster.list_processes("node"):
        node_api = shared_cluster.get_api(name)
        assert_every_read_has(node_api, shipment_id, [events[1], *events[6:9], tie])
    erase_shipments(api, [shipment_id])
    assert_every_read_has(api, shipment_id, [])
    consumer.assert_equal_to_export()
    Consumer(api).assert_equal_to_export()


def test_repeat_with_the_same_bound_changes_nothing(api):
    events = make_timeline(3)
    api.save_events(events)
    consumer = Consumer(api, "now")
    consumer.read_page()
    shipment_id = events[0]["shipment_id"]
    for _ in range(2):
        erase_shipments(api, [shipment_id], to=format_time(1))
        retract_events(api, events[2:])
    erasure, retraction = consumer.read_all()
    assert erasure == {"type": "erase", "shipment_id": shipment_id, "to": format_time(1)}
    assert re.fullmatch("[0-9a-f]{32}", retraction.pop("event_digest"))
    assert retraction == {
        "type": "retract",
        "shipment_id": shipment_id,
        "event_time": events[2]["event_time"],
    }


@pytest.mark.parametrize("client", ["http", "command"])
def test_default_bound_retracts_planned_events_and_keeps_a_reused_id(shared_cluster, api, client):
    shipment_id = make_shipment_id()
    past, planned, reused = (make_event(shipment_id, index * CENTURY_SECONDS) for index in range(3))
    api.save_events([past, planned | {"count": 12345678901234567890123}, planned])
    if client == "http":
        result = erase_shipments(api, [shipment_id])
    else:
        result = shared_cluster.run_json_command("erase", shipment_id)
    assert result["retracted"] == 2
    assert api.get_timeline(shipment_id, "stale", token=result["token"])["events"] == []
    assert api.save_events([past, planned, reused])["erased"] == 2
    assert api.get_timeline(shipment_id)["events"] == [reused]
    logs = [shared_cluster.read_log(name) for name in shared_cluster.list_processes("node")]
    assert any(re.search(f"erasing a shipment.*{shipment_id}", log) for log in logs)


def test_bad_requests_erase_nothing(api):
    events = make_timeline(1)
    api.save_events(events)
    shipment_ids = [events[0]["shipment_id"]]
    for members in (
        {"to": format_time(CENTURY_SECONDS)},
        {"from": format_time(2), "to": format_time(1)},
        {"to": "tomorrow"},
        {"until": format_time(1)},
    ):
        request_erasure(api, shipment_ids, **members).parse_error(400)
    request_erasure(api, [*shipment_ids, ""]).parse_error(400)
    request_erasure(api, shipment_ids * 1001).parse_error(413)
    request_retraction(api, [*events, {"shipment_id": "no time"}]).parse_error(400)
    assert api.get_timeline(shipment_ids[0])["events"] == events


@pytest.mark.parametrize("order", ["asc", "desc"])
def test_cursors_stay_valid_when_their_ties_are_retracted(shared_cluster, api, order):
    shipment_id = make_shipment_id()
    ties = [make_event(shipment_id, status=f"step-{index}") for index in range(8)]
    api.save_events(ties)
    ties = ties if order == "asc" else ties[::-1]
    parameters = {"order": order, "limit": 3, "consistency": "strong"}
    readers = [
        lambda **cursor: api.get_response(build_timeline_path(shipment_id), **parameters, **cursor),
        lambda **cursor: api.run_query(
            "/v1/query", {"where": {"shipment_id": shipment_id}}, **parameters, **cursor
        ),
    ]
    cursors = [read_page().parse_json()["next_cursor"] for read_page in readers]
    shared_cluster.run_command("retract", "-", "--wait", input_text=encode_ndjson(ties[0:5:2]))
    for read_page, cursor in zip(readers, cursors, strict=True):
        assert read_page(cursor=cursor).parse_json()["events"] == [ties[3], *ties[5:7]]


def test_wait_ends_once_no_node_has_the_bytes(shared_cluster, api, tmp_path):
    erased_events, kept_events = make_secret_events(20), make_secret_events(20)
    retracted_events = [kept_events.pop(), kept_events.pop(0)]
    save_and_merge_events(shared_cluster, erased_events[:10] + kept_events + retracted_events)
    api.save_events(erased_events[10:])
    assert list_files_with(shared_cluster.directory, erased_events)
    shared_cluster.run_command("erase", erased_events[0]["shipment_id"], "--wait")
    assert not list_files_with(shared_cluster.directory, erased_events)

    (tmp_path / "wrong.json").write_text(json.dumps(retracted_events))
    assert list_files_with(shared_cluster.directory, retracted_events)
    shared_cluster.run_command("retract", tmp_path / "wrong.json", "--wait")
    assert api.save_events(erased_events + retracted_events)["erased"] == 22
    assert not list_files_with(shared_cluster.directory, erased_events + retracted_events)
    assert api.get_timeline(kept_events[0]["shipment_id"])["events"] == kept_events


def test_changes_command_continues_from_its_cursor_file(shared_cluster, api, tmp_path):
    command = ["changes", "--cursor-file", tmp_path / "cursor", "--start", "now"]
    assert shared_cluster.run_command(*command).stdout == ""
    event = make_event(make_shipment_id(), count=12345678901234567890123)
    api.save_events([event])
    [change] = decode_ndjson(shared_cluster.run_command(*command).stdout)
    assert change["event"] == event
    retract_events(api, [event])
    [retraction] = decode_ndjson(shared_cluster.run_command(*command).stdout)
    assert (retraction["type"], retraction["event_digest"]) == ("retract", change["event_digest"])
    assert shared_cluster.run_command(*command).stdout == ""


def test_erasure_needs_the_finalize(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    api = new_cluster.get_api()
    wait_until(api.is_ready, "the readiness of node-0")
    for response in request_erasure(api, ["S1"]), request_retraction(api, make_batch(1)):
        assert "finalize" in response.parse_error(400)["message"]
