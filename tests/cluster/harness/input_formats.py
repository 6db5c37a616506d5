"""Events in each input format and compression."""

import csv
import gzip
import io
import json
import subprocess

from harness.events import encode_ndjson

CONTENT_TYPES = {"ndjson": "application/x-ndjson", "json": "application/json", "csv": "text/csv"}
FILE_SUFFIXES = {"identity": "", "gzip": ".gz", "zstd": ".zst"}


def encode_events(events: list[dict[str, object]], format_name: str) -> str:
    """Return text with one line for each event, after one line of header in JSON and CSV."""
    if format_name == "ndjson":
        return encode_ndjson(events)
    if format_name == "json":
        return "[\n" + ",\n".join(map(json.dumps, events)) + "]\n"
    text = io.StringIO()
    names = list({name: None for event in events for name in event})
    writer = csv.DictWriter(text, names)
    writer.writeheader()
    writer.writerows(events)
    return text.getvalue()


def compress_bytes(data: bytes, encoding: str, *zstd_flags: str) -> bytes:
    if encoding == "zstd":
        command_line = ["zstd", "--stdout", *zstd_flags]
        return subprocess.run(command_line, input=data, capture_output=True, check=True).stdout
    return gzip.compress(data, compresslevel=6) if encoding == "gzip" else data
