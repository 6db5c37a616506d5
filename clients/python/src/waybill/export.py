"""Streams GET /v1/export through failures, and writes it as Parquet."""

import collections
import dataclasses
import datetime
import http.client
import importlib
import itertools
import os
import time
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from waybill.connections import Request
from waybill.session import Session
from waybill.values import WaybillError, decode_json, encode_json

STALL_TIMEOUT_SECONDS = 10.0
# A progress byte after this long a silence shows only that the node still waits for a page.
MIN_STALL_SECONDS = 4.5
READ_SIZE = 1 << 20
ROW_GROUP_SIZE = 100_000
EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
STRING_FIELDS = (
    *("event_id", "status", "carrier", "customer_id"),
    *("facility", "city", "country", "description"),
)
NUMBER_FIELDS = ("latitude", "longitude", "weight_kg")


def _parse_microseconds(text: str) -> int:
    # datetime lacks the year 0000, and the calendar repeats after 400 years.
    if text.startswith("0000"):
        return _parse_microseconds("0400" + text[4:]) - 146_097 * 86_400_000_000
    return (datetime.datetime.fromisoformat(text) - EPOCH) // datetime.timedelta(microseconds=1)


def _format_cursor(shipment_id: str, event_time: str) -> str:
    """Return the cursor of the first event with that shipment and time, for any release."""
    time_bits = _parse_microseconds(event_time) % 2**64
    return f"e1{time_bits:016x}{'0' * 32}{shipment_id.encode().hex()}"


def _read_lines(response: http.client.HTTPResponse, stall_timeout: float) -> Iterator[bytes]:
    """Yield the complete lines without the progress bytes, which may be anywhere."""
    rest, stall_seconds = bytearray(), 0.0
    while True:
        start_time = time.monotonic()
        if not (chunk := response.read1(READ_SIZE)):
            break
        seconds = time.monotonic() - start_time
        is_stall = chunk == b"\t" and seconds >= MIN_STALL_SECONDS
        stall_seconds = stall_seconds + seconds if is_stall else 0
        if is_stall and stall_seconds >= stall_timeout:
            raise TimeoutError(f"the node has read no page for {stall_seconds:.0f} s")
        lines, separator, tail = chunk.replace(b"\t", b"").rpartition(b"\n")
        if separator:
            yield from bytes(rest + lines).split(b"\n")
            rest.clear()
        rest += tail
    if rest != b"\r":
        raise http.client.IncompleteRead(bytes(rest))


def stream_events(session: Session, request: Request) -> Iterator[dict[str, Any]]:
    """Yield each event of the export once."""
    attempts = session.start_attempts()
    headers = {"Waybill-Progress": "1", "Waybill-Cursor-Format": "e2"}
    request = dataclasses.replace(request, headers=headers)
    last_key: tuple[str, str] | None = None
    # Those with last_key. Events that differ only in a key's hidden fields have equal lines.
    last_lines: list[bytes] = []
    while True:
        repeated_counts = collections.Counter(last_lines)  # A resumed export repeats them.
        try:
            timeout = STALL_TIMEOUT_SECONDS * attempts.timeout_factor
            with session.connections.open_response(attempts.url, request, timeout) as response:
                for line in _read_lines(response, attempts.timeout):
                    if repeated_counts and repeated_counts[line] > 0:
                        repeated_counts[line] -= 1
                        continue
                    try:
                        event = decode_json(line)
                        key = event["shipment_id"], event["event_time"]
                    except (ValueError, KeyError, TypeError) as error:
                        message = f"the export of {attempts.url} is malformed: {error!r}"
                        raise WaybillError(message) from error
                    if key != last_key:
                        last_key, last_lines = key, []
                    last_lines.append(line)
                    yield event
                    attempts.record_progress()
            return
        except WaybillError as error:
            attempts.prepare_retry(error)
            if last_key is not None:
                cursor = _format_cursor(*last_key)
                request.parameters = {**request.parameters, "cursor": cursor}


def _convert_events(events: Iterable[dict[str, Any]]) -> Iterator[tuple[object, ...]]:
    for shipment_id, timeline in itertools.groupby(
        events, lambda event: str(event.pop("shipment_id"))
    ):
        for sequence, event in enumerate(timeline):
            time_us = _parse_microseconds(event.pop("event_time"))
            strings = [event.pop(name, None) for name in STRING_FIELDS]
            numbers = [float(event.pop(name)) if name in event else None for name in NUMBER_FIELDS]
            extra_fields = encode_json(event) if event else None
            yield shipment_id, time_us, sequence, *strings, *numbers, extra_fields


def write_parquet(events: Iterable[dict[str, Any]], path: Path) -> int:
    """Return the row count. path is replaced only by a complete file."""
    try:
        arrow, parquet = map(importlib.import_module, ("pyarrow", "pyarrow.parquet"))
    except ImportError as error:
        raise ImportError("export_parquet needs pyarrow: pip install pyarrow") from error
    schema = arrow.schema(
        [
            ("shipment_id", arrow.string()),
            ("event_time", arrow.timestamp("us", "UTC")),
            ("sequence", arrow.int64()),
            *((name, arrow.string()) for name in STRING_FIELDS),
            *((name, arrow.float64()) for name in NUMBER_FIELDS),
            ("extra_fields", arrow.string()),
        ]
    )
    rows, row_count = _convert_events(events), 0
    temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}")
    try:
        with parquet.ParquetWriter(temporary_path, schema, compression="zstd") as writer:
            while group := list(itertools.islice(rows, ROW_GROUP_SIZE)):
                writer.write_table(arrow.table(list(zip(*group, strict=True)), schema=schema))
                row_count += len(group)
        with temporary_path.open("rb") as file:
            os.fsync(file.fileno())
        os.replace(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)
    return row_count
