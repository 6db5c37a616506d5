"""POST /v1/events."""

import concurrent.futures
import contextlib
import json
import socket
import urllib.parse

import pytest

from harness.api import NDJSON_CONTENT_TYPE, retry_request
from harness.events import (
    assert_stored_once,
    encode_ndjson,
    make_batch,
    make_event,
    make_shipment_id,
    make_timeline,
)
from harness.units import MIB


def test_every_field_round_trips(api):
    event = make_event(
        make_shipment_id(),
        event_id="e-1",
        carrier="ups",
        customer_id="c-1",
        facility="CGN",
        city="Köln",
        country="DE",
        description='a "quoted"\nline\u0000 \U0001f4e6',
        latitude=50.879722,
        longitude=-0.1 - 0.2,
        weight_kg=1e-7,
        serial_number=123456789012345678901234567890,
        sensors={"temperatures": [1.5, None, True], "unit": "C"},
    )
    result = api.save_events([event])
    assert (result["inserted"], result["duplicates"]) == (1, 0)
    assert api.get_timeline(event["shipment_id"])["events"] == [event]


def test_resent_events_are_duplicates_on_any_node(shared_cluster):
    events = make_batch(300)
    first = shared_cluster.get_api("node-0").save_events(events[:200] + events[:10])
    assert (first["inserted"], first["duplicates"]) == (200, 10)
    api = shared_cluster.get_api("node-5")
    second = api.save_events(events[::-1])
    assert (second["inserted"], second["duplicates"]) == (100, 200)
    assert_stored_once(api.export_events(), events)


def test_concurrent_copies_are_stored_once(shared_cluster):
    events = make_batch(500)
    apis = [shared_cluster.get_api(name) for name in shared_cluster.list_processes("node")]
    with concurrent.futures.ThreadPoolExecutor(len(apis)) as executor:
        results = list(executor.map(lambda api: api.save_events(events), apis))
    assert all(result["inserted"] + result["duplicates"] == len(events) for result in results)
    assert_stored_once(apis[0].export_events(), events)


def test_equality_is_by_value(api):
    shipment_id = make_shipment_id()
    spellings = [
        {"shipment_id": shipment_id, "event_time": "2026-03-05T00:00:00Z", "weight_kg": 1},
        {"weight_kg": 1.0, "event_time": "2026-03-05 01:00:00+01:00", "shipment_id": shipment_id},
        {"shipment_id": shipment_id, "event_time": 1772668800000, "weight_kg": 1, "city": None},
    ]
    assert [api.save_events([event])["inserted"] for event in spellings] == [1, 0, 0]


def test_different_events_with_one_event_id_are_kept(api):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, event_id="e-1", city=city) for city in ("Bonn", "Ulm")]
    assert api.save_events(events)["inserted"] == 2
    assert_stored_once(api.get_timeline(shipment_id)["events"], events)


def test_json_object_and_array(api):
    first, *others = events = make_timeline(3)
    for document, expected_count in ((first, 1), (others, 2)):
        response = api.post_body(json.dumps(document, indent=2), "application/json")
        assert response.parse_json()["inserted"] == expected_count
    assert api.get_timeline(first["shipment_id"])["events"] == events


@pytest.mark.parametrize("headers", [{"Content-Type": "image/png"}, {"Content-Encoding": "br"}])
def test_unsupported_media_type_saves_nothing(api, headers):
    events = make_timeline(1)
    api.post_events(events, headers=headers).parse_error(415)
    assert api.get_timeline(events[0]["shipment_id"])["events"] == []


def test_time_without_offset_needs_timezone(api):
    event = make_event(make_shipment_id())
    local_event = event | {"event_time": "2026-03-05 01:00:00"}
    assert "timezone" in api.post_events([local_event]).parse_error(400)["message"]
    api.save_events([local_event], timezone="Europe/Berlin")
    assert api.get_timeline(event["shipment_id"])["events"] == [event]


@pytest.mark.parametrize(
    ("invalid_line", "expected_text"),
    [
        ('{"event_time": "2026-03-05T00:00:00Z"}', "shipment_id"),
        ('{"shipment_id": "", "event_time": "2026-03-05T00:00:00Z"}', "shipment_id"),
        ('{"shipment_id": "s"}', "event_time"),
        ('{"shipment_id": "s", "event_time": "yesterday"}', "event_time"),
        ('{"shipment_id": "s", "event_time": 1772668800}', "event_time"),
        ('{"shipment_id": "s", "event_time": 1772668800000, "latitude": "north"}', "latitude"),
        ('{"shipment_id": "s", "event_time": ', "JSON"),
        ("[1, 2]", "object"),
    ],
)
def test_invalid_line_saves_nothing(api, invalid_line, expected_text):
    events = make_timeline(3)
    body = encode_ndjson(events[:2]) + invalid_line + "\n" + encode_ndjson(events[2:])
    message = api.post_body(body).parse_error(400)["message"]
    assert "line 3" in message
    assert expected_text in message
    assert api.get_timeline(events[0]["shipment_id"])["events"] == []


def test_on_invalid_report_saves_the_valid_events(api):
    events = make_timeline(2)
    batch = [events[0], events[0] | {"weight_kg": "heavy"}, events[1]]
    result = api.save_events(batch, on_invalid="report")
    assert result["inserted"] == 2
    assert [(entry["line"], entry["field"]) for entry in result["rejected"]] == [(2, "weight_kg")]
    assert api.get_timeline(events[0]["shipment_id"])["events"] == events


def test_oversized_event_is_refused(api):
    [event] = make_timeline(1)
    response = api.post_events([event, event | {"description": "x" * MIB}])
    assert "line 2" in response.parse_error(413)["message"]
    assert api.get_timeline(event["shipment_id"])["events"] == []


def test_oversized_request_is_refused(api):
    [event] = make_timeline(1)
    api.post_body(encode_ndjson([event]).encode() + b"\n" * (64 * MIB)).parse_error(413)
    assert api.get_timeline(event["shipment_id"])["events"] == []


def test_overload_is_retryable(api):
    events = make_timeline(1)
    body = encode_ndjson(events).encode() + b"\n" * (32 * MIB)
    # Two uploads in progress occupy most of the node's memory for request bodies.
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            upload = stack.enter_context(contextlib.closing(api.open_connection()))
            headers = {"Content-Type": NDJSON_CONTENT_TYPE, "Content-Length": len(body)}
            upload.request("POST", "/v1/events", body[:-1], headers)
        api.post_body(body).parse_error(429)
        assert api.get_timeline(events[0]["shipment_id"])["events"] == []
    assert retry_request(lambda: api.post_body(body)).parse_json()["inserted"] == 1


def test_batch_without_a_body_length_is_refused(new_cluster):
    new_cluster.bring_up("--shards", 1)
    address = urllib.parse.urlsplit(new_cluster.get_api().url)
    header = "POST /v1/events HTTP/1.0\r\nContent-Type: application/x-ndjson\r\n\r\n"
    with socket.create_connection((address.hostname, address.port), timeout=60) as client:
        client.sendall((header + json.dumps(make_event("a"))).encode())
        response = client.makefile("rb").read()
    assert response.split()[1] == b"400"
    assert b"a batch needs Content-Length" in response
