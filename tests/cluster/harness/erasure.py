"""Erasure requests, and a search for the bytes of erased events."""

import os
from typing import Any

from harness.api import NDJSON_CONTENT_TYPE, retry_request
from harness.events import encode_ndjson, make_event, make_shipment_id


def make_secret_events(event_count):
    """Return the events of a new shipment, each with a description that a part stores verbatim."""
    shipment_id = make_shipment_id()
    return [
        make_event(shipment_id, index, description=os.urandom(16).hex() + ".")
        for index in range(event_count)
    ]


def list_files_with(directory, events):
    secrets = [event["description"].encode() for event in events]

    def has_secret(path):
        try:
            contents = path.read_bytes()
        except (FileNotFoundError, IsADirectoryError):
            return False
        return any(secret in contents for secret in secrets)

    return [path for path in directory.rglob("*") if has_secret(path)]


def request_erasure(api, shipment_ids, **members):
    return api.run_query("/v1/shipments/erase", {"shipment_ids": shipment_ids, **members})


def erase_shipments(api, shipment_ids, **members):
    return request_erasure(api, shipment_ids, **members).parse_json()


def request_retraction(api, events):
    request = encode_ndjson(events).encode(), {"Content-Type": NDJSON_CONTENT_TYPE}
    return retry_request(lambda: api.send_request("POST", "/v1/events/retract", *request))


def retract_events(api: Any, events: list[dict[str, Any]]) -> Any:
    return request_retraction(api, events).parse_json()
