"""Erases shipments, with requests that are safe to repeat."""

import dataclasses
import time
import uuid
from collections.abc import Mapping

from waybill.connections import build_json_request
from waybill.session import Session
from waybill.values import WaybillError
from waybill.writer import Writer

ATTEMPT_TIMEOUT_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.2


def erase_batch(session: Session, shipment_ids: list[str], parameters: Mapping[str, object]) -> str:
    """Return the erasure's `to`."""
    request = build_json_request("/v1/shipments/erase", parameters, shipment_ids=shipment_ids)
    later_events = []
    if parameters["to"] is None:
        # Otherwise each retry would be a new erasure, of events that have arrived since.
        dry_run = dataclasses.replace(request, parameters=dict(parameters, dry_run="true"))
        plan = session.fetch_json(dry_run, ATTEMPT_TIMEOUT_SECONDS)
        request.parameters, later_events = dict(parameters, to=plan["to"]), plan["later_events"]
    reply = session.fetch_json(request, ATTEMPT_TIMEOUT_SECONDS)
    session.add_token(reply["token"])
    Writer(session, {"check_ids": "false"}, "/v1/events/retract").write_events(later_events, 5000)
    return str(reply["to"])


def wait_for_purge(session: Session) -> None:
    request = build_json_request("/v1/erasures/purge", {"job": uuid.uuid4().hex[:16]})
    while not (report := session.fetch_json(request, ATTEMPT_TIMEOUT_SECONDS))["finished"]:
        time.sleep(POLL_INTERVAL_SECONDS)
    if problems := report["failures"] + report["absent_nodes"]:
        details = "; ".join(f"{problem['node']}: {problem['detail']}" for problem in problems)
        raise WaybillError(f"the events are erased, but their bytes may remain on {details}")
