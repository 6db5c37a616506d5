"""Test events."""

import datetime
import json
import uuid
from typing import Any

START_TIME = datetime.datetime(2026, 3, 5, tzinfo=datetime.UTC)
TIME_FORMAT = "%Y-%m-%dT%H:%M:%S.%fZ"


def format_time(offset_seconds: float) -> str:
    """Return START_TIME + offset_seconds as the API renders it."""
    time = START_TIME + datetime.timedelta(seconds=offset_seconds)
    return time.strftime(TIME_FORMAT)


def make_shipment_id():
    return f"shipment-{uuid.uuid4().hex}"


def make_event(shipment_id: str, offset_seconds: float = 0, **fields: object) -> dict[str, Any]:
    return {
        "shipment_id": shipment_id,
        "event_time": format_time(offset_seconds),
        "status": "in_transit",
        **fields,
    }


def make_timeline(event_count):
    """Return the events of a new shipment, one second apart."""
    shipment_id = make_shipment_id()
    return [make_event(shipment_id, index) for index in range(event_count)]


def make_batch(event_count: int, **fields: object) -> list[dict[str, Any]]:
    """Return one event for each of event_count new shipments, one second apart."""
    return [make_event(make_shipment_id(), index, **fields) for index in range(event_count)]


def encode_ndjson(events):
    return "".join(json.dumps(event) + "\n" for event in events)


def decode_ndjson(text):
    *lines, remainder = text.split("\n")
    assert remainder == "", f"the last line is incomplete: {remainder!r}"
    return [json.loads(line) for line in lines]


def sort_events(events):
    return sorted(events, key=lambda event: json.dumps(event, sort_keys=True))


def assert_stored_once(stored_events, expected_events):
    """Check that the shipments of expected_events have exactly those events."""
    shipment_ids = {event["shipment_id"] for event in expected_events}
    matching_events = [event for event in stored_events if event["shipment_id"] in shipment_ids]
    assert len(matching_events) == len(expected_events)
    assert sort_events(matching_events) == sort_events(expected_events)
