"""Streams GET /v1/export through failures, and writes it as Parquet."""

import dataclasses
import datetime
import decimal
import importlib
import itertools
import json
import os
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from waybill.connections import Request
from waybill.session import Session
from waybill.values import WaybillError, encode_json

STALL_TIMEOUT_SECONDS = 10.0
ROW_GROUP_SIZE = 100_000
EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
STRING_FIELDS = (
    *("event_id", "status", "carrier", "customer_id"),
    *("facility", "city", "country", "description"),
)
NUMBER_FIELDS = ("latitude", "longitude", "weight_kg")
# It keeps the digits of the numbers in extra fields.
DECODER = json.JSONDecoder(parse_float=decimal.Decimal)


def _parse_microseconds(text: str) -> int:
    return (datetime.datetime.fromisoformat(text) - EPOCH) // datetime.timedelta(microseconds=1)


def _format_cursor(cursor_format: str, shipment_id: str, event_time: str) -> str:
    """Return the cursor of the first event with that shipment and time."""
    time_bits = _parse_microseconds(event_time) % 2**64
    return f"{cursor_format}{time_bits:016x}{'0' * 32}{shipment_id.encode().hex()}"


def stream_events(session: Session, request: Request) -> Iterator[dict[str, Any]]:
    """Yield each event of the export once. Its fractions are Decimals."""
    attempts = session.start_attempts()
    request = dataclasses.replace(request, headers={"Waybill-Progress": "1"})
    last_key: tuple[str, str] | None = None
    last_lines: set[bytes] = set()  # Those with last_key, which a resumed export repeats.
    cursor_format = "e1"
    while True:
        try:
            timeout = STALL_TIMEOUT_SECONDS * attempts.timeout_factor
            with session.connections.open_response(attempts.url, request, timeout) as response:
                cursor_format = response.headers.get("Waybill-Cursor-Format", "e1")
                while (line := response.readline().lstrip(b"\t")).endswith(b"\n"):
                    event = DECODER.decode(line.decode())
                    if (key := (event["shipment_id"], event["event_time"])) != last_key:
                        last_key, last_lines = key, set()
                    if line not in last_lines:
                        last_lines.add(line)
                        yield event
                        attempts.record_progress()
                if line != b"\r":
                    raise WaybillError(f"the export from {attempts.url} broke", is_retryable=True)
            return
        except WaybillError as error:
            attempts.prepare_retry(error)
            if last_key is not None:
                cursor = _format_cursor(cursor_format, *last_key)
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
        os.replace(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)
    return row_count
