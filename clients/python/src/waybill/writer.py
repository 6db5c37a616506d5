"""Cuts events into batches, and sends each until all of it is confirmed."""

import dataclasses
import re
import uuid
from collections.abc import Iterable, Mapping
from typing import Any

from waybill.connections import Request
from waybill.session import Session
from waybill.values import Rejection, WaybillError, WriteResult, encode_json

MAX_BATCH_BYTES = 2 << 20
MAX_BATCH_SIZE = 10_000  # A node reports no more invalid events.
ATTEMPT_TIMEOUT_SECONDS = 10.0

# The lines of a request body, by the index of their events in the call.
Batch = dict[int, bytes]


def _translate_message(message: str, batch: Batch) -> str:
    """Replace the line of the body by the index of its event."""
    return re.sub(r"^line (\d+)", lambda match: f"event {[*batch][int(match[1]) - 1]}", message)


def _check_counts(reply: Any, batch: Batch) -> None:
    try:
        listed_count = len(reply.get("rejected", ())) + len(reply.get("unsaved", ()))
        if reply["inserted"] + reply["duplicates"] + listed_count == len(batch) and reply["token"]:
            return
    except (AttributeError, KeyError, TypeError):
        pass
    message = f"the response is malformed: it does not account for the {len(batch)} events"
    raise WaybillError(message)


@dataclasses.dataclass
class Writer:
    """One call's writes. Its batches are sequential, so that equal times keep their order."""

    session: Session
    parameters: Mapping[str, object]
    path: str = "/v1/events"
    result: WriteResult = dataclasses.field(default_factory=WriteResult)

    def write_events(self, events: Iterable[Mapping[str, Any]], batch_size: int) -> WriteResult:
        if isinstance(events, Mapping):
            raise TypeError("events must be an iterable of events, not one event")
        if not 1 <= batch_size <= MAX_BATCH_SIZE:
            raise ValueError(f"batch_size must be 1 to {MAX_BATCH_SIZE}, got {batch_size}")
        batch: Batch = {}
        byte_count = 0
        for index, event in enumerate(events):
            try:
                batch[index] = encode_json(event, allows_missing=True).encode()
            except (TypeError, ValueError) as error:
                message = f"event {index}: {error}"
                if self.parameters.get("on_invalid") != "report":
                    error_type = TypeError if isinstance(error, TypeError) else ValueError
                    raise error_type(message) from error
                self.result.rejected.append(Rejection(index, None, message))
                continue
            byte_count += len(batch[index])
            if len(batch) == batch_size or byte_count >= MAX_BATCH_BYTES:
                self._send_batch(batch)
                batch, byte_count = {}, 0
        if batch:
            self._send_batch(batch)
        self.result.rejected.sort(key=lambda rejection: rejection.index)
        self.result.token = self.session.token
        return self.result

    def _send_batch(self, batch: Batch, is_resend: bool = False) -> None:
        attempts = self.session.start_attempts()
        request = self._build_request(batch)
        while True:
            try:
                reply = self.session.send_attempt(attempts, request, ATTEMPT_TIMEOUT_SECONDS)
                _check_counts(reply, batch)
                return self._add_counts(reply, batch, is_resend)
            except WaybillError as error:
                if error.status == 413 and error.code is None and len(batch) > 1:  # From a proxy.
                    lines = list(batch.items())
                    self._send_batch(dict(lines[: len(lines) // 2]), is_resend)
                    return self._send_batch(dict(lines[len(lines) // 2 :]), is_resend)
                error.args = (_translate_message(str(error), batch),)
                # If nothing is confirmed, the same key and body keep the counts exact.
                if 0 < len(error.body.get("unsaved", ())) < len(batch):
                    _check_counts(error.body, batch)
                    self._add_counts(error.body, batch, is_resend)
                    lines = list(batch.items())
                    batch, is_resend = dict(lines[n] for n in sorted(error.body["unsaved"])), True
                    request = self._build_request(batch)
                attempts.prepare_retry(error)

    def _build_request(self, batch: Batch) -> Request:
        headers = {"Content-Type": "application/x-ndjson", "Idempotency-Key": uuid.uuid4().hex}
        body = b"\n".join(batch.values()) + b"\n"
        return Request("POST", self.path, self.parameters, body, headers)

    def _add_counts(self, reply: Mapping[str, Any], batch: Batch, is_resend: bool) -> None:
        self.session.add_token(reply["token"])
        self.result.inserted += reply["inserted"]
        self.result.duplicates += reply["duplicates"]
        self.result.erased += reply.get("erased", 0)
        # A node cannot relate the unsaved part of a batch to the attempt that sent all of it.
        self.result.uncertain_duplicates += (
            reply["duplicates"] if is_resend else reply.get("uncertain_duplicates", 0)
        )
        indexes = list(batch)
        for entry in reply.get("rejected", ()):
            index = indexes[entry["index"]]
            message = re.sub(r"^line \d+", f"event {index}", entry["message"])
            self.result.rejected.append(Rejection(index, entry["field"], message))
