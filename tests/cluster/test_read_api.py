"""Timelines, latest events, counts, exports, tokens and the operational endpoints."""

import json

import pytest

from harness.api import build_timeline_path
from harness.events import (
    assert_stored_once,
    format_time,
    make_batch,
    make_event,
    make_shipment_id,
    make_timeline,
)
from harness.waiting import wait_until

SECONDS_PER_DAY = 86_400


def read_pages(api, shipment_id, **parameters):
    pages = [api.get_timeline(shipment_id, **parameters)]
    while "next_cursor" in pages[-1]:
        assert len(pages) < 100, "the cursors do not reach the end"
        pages.append(api.get_timeline(shipment_id, cursor=pages[-1]["next_cursor"], **parameters))
    return [page["events"] for page in pages]


def test_timeline_order_and_range(api):
    events = make_timeline(10)
    shipment_id = events[0]["shipment_id"]
    api.save_events(events[1::2])
    api.save_events(events[::2])
    assert api.get_timeline(shipment_id) == {"events": events}
    assert api.get_timeline(shipment_id, order="desc")["events"] == events[::-1]
    time_range = {"from": format_time(3), "to": format_time(6)}
    assert api.get_timeline(shipment_id, **time_range)["events"] == events[3:6]


def test_unknown_shipment_has_no_events(api):
    assert api.get_timeline(make_shipment_id()) == {"events": []}


def test_shipment_id_with_reserved_characters(api):
    event = make_event(f"a/b?c=d&e #%+ü/{make_shipment_id()}")
    api.save_events([event])
    assert api.get_timeline(event["shipment_id"])["events"] == [event]


@pytest.mark.parametrize("order", ["asc", "desc"])
def test_cursors_neither_skip_nor_repeat_ties(api, order):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, index // 10, event_id=str(index)) for index in range(30)]
    api.save_events(events)
    pages = read_pages(api, shipment_id, order=order, limit=7)
    assert [len(page) for page in pages] == [7, 7, 7, 7, 2]
    paged_events = [event for page in pages for event in page]
    assert paged_events == api.get_timeline(shipment_id, order=order)["events"]
    assert_stored_once(paged_events, events)


def test_cursor_survives_a_merge(shared_cluster, api):
    def list_part_ids():
        return {
            part["id"]
            for shard in shared_cluster.get_status()["shards"]
            for part in api.get_response("/v1/parts", shard=shard["id"]).parse_json()["parts"]
        }

    events = make_timeline(4)
    shipment_id = events[0]["shipment_id"]
    api.save_events(events)
    cursor = api.get_timeline(shipment_id, limit=2)["next_cursor"]
    initial_part_ids = list_part_ids()

    def has_merged():
        api.save_events(make_batch(20))
        return not initial_part_ids <= list_part_ids()

    wait_until(has_merged, "a merge")
    assert api.get_timeline(shipment_id, cursor=cursor)["events"] == events[2:]


def test_latest_skips_future_events(api):
    events = make_timeline(3)
    shipment_id, unknown_id = events[0]["shipment_id"], make_shipment_id()
    api.save_events([*events, events[0] | {"event_time": "2199-01-01T00:00:00Z"}])
    assert api.get_latest([shipment_id, unknown_id]) == {shipment_id: events[2], unknown_id: None}
    assert api.get_latest([shipment_id], to=format_time(2)) == {shipment_id: events[1]}


def test_latest_spans_shards_up_to_its_limit(api):
    events = make_batch(1000)
    api.save_events(events)
    expected_events = {event["shipment_id"]: event for event in events}
    assert api.get_latest(list(expected_events)) == expected_events
    api.run_query("/v1/shipments/latest", {"shipment_ids": [*expected_events, "x"]}).parse_error(
        413
    )


def test_count_and_export_of_a_time_range(api):
    start_seconds = -400 * SECONDS_PER_DAY  # No other test writes to these days.
    events = [make_event(make_shipment_id(), start_seconds + index * 60) for index in range(5000)]
    initial_count = api.count_events()
    api.save_events(events)
    assert api.count_events() == len(api.export_events()) == initial_count + len(events)

    time_range = {"from": events[100]["event_time"], "to": events[4000]["event_time"]}
    assert api.count_events(**time_range) == 3900
    exported_events = api.export_events(**time_range)
    assert len(exported_events) == 3900
    assert_stored_once(exported_events, events[100:4000])


@pytest.mark.parametrize("consistency", ["bounded", "strong", "stale"])
def test_token_gives_read_your_writes_on_every_node(shared_cluster, api, consistency):
    apis = [shared_cluster.get_api(name) for name in shared_cluster.list_processes("node")]
    events = make_timeline(4 * len(apis))
    previous_token = ""
    for index, event in enumerate(events):
        token = api.save_events([event])["token"]
        assert token > previous_token
        previous_token = token
        reader = apis[index % len(apis)]
        timeline = reader.get_timeline(event["shipment_id"], consistency, token=token)
        assert timeline["events"] == events[: index + 1]


def test_token_header(api):
    [event] = make_timeline(1)
    path = build_timeline_path(event["shipment_id"])
    headers = {"Waybill-Token": api.save_events([event])["token"]}
    response = api.get_response(path, headers=headers, consistency="stale")
    assert response.parse_json()["events"] == [event]
    api.get_response(path, headers={"Waybill-Token": "invalid"}).parse_error(400)


def test_strong_read_needs_no_token(shared_cluster, api):
    reader = shared_cluster.get_api("node-4")
    for event in make_batch(30):
        api.save_events([event])
        assert reader.get_timeline(event["shipment_id"], "strong")["events"] == [event]


@pytest.mark.parametrize("parameters", [{}, {"consistency": "stale"}])
def test_read_without_token_converges(api, parameters):
    [event] = make_timeline(1)
    api.save_events([event])
    path = build_timeline_path(event["shipment_id"])
    timeline = wait_until(
        lambda: api.get_response(path, **parameters).parse_json()["events"], "a visible event"
    )
    assert timeline == [event]


@pytest.mark.parametrize("name", ["consistency", "cursor", "from", "limit", "order", "token"])
def test_invalid_parameter_is_named(api, name):
    response = api.get_response(build_timeline_path("s"), **{name: "invalid"})
    assert name in response.parse_error(400)["message"]


def test_unknown_path(api):
    api.get_response("/v1/unknown").parse_error(404)


def test_operational_endpoints(api):
    assert api.send_request("GET", "/healthz").status_code == 200
    assert api.send_request("GET", "/readyz").status_code == 200
    assert json.loads(api.get_response("/v1/cluster").body)["healthy"] is True
