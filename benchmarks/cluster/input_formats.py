#!/usr/bin/env python3
"""Times one request and `waybill ingest` for each input format and compression.

Every run sends new events of about 330 bytes in NDJSON, and checks the count that is saved.
"""

import functools
import itertools
import os
import random
import statistics
import time
from collections.abc import Iterator

from harness.api import retry_request
from harness.input_formats import CONTENT_TYPES, FILE_SUFFIXES, compress_bytes, encode_events
from scenario import Scenario, create_parser, format_table_row, open_scenario, print_table

# Each copy of a template replaces it, which makes its events new.
ID_PREFIX = "PREFIX00"
COPY_NUMBERS = itertools.count()


def make_events(event_count: int) -> list[dict[str, object]]:
    generator = random.Random(1)
    start_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
    return [
        {
            "shipment_id": f"{ID_PREFIX}{generator.getrandbits(32):010}",
            "event_time": f"{start_time}.{index % 1000:03}Z",
            "event_id": f"{generator.getrandbits(128):032x}",
            "status": generator.choice(["in_transit", "sorted", "out_for_delivery"]),
            "carrier": generator.choice(["UPS", "FedEx", "Royal Mail"]),
            "customer_id": f"C{generator.randrange(5000):05}",
            "facility": f"DE-{generator.randrange(10_000):04}",
            "city": generator.choice(["Elmport", "Westbury", "New Harbor"]),
            "description": generator.choice(["Sorted at the hub", "Left on a trailer, sealed"]),
            "latitude": round(generator.uniform(-90, 90), 4),
            "longitude": round(generator.uniform(-180, 180), 4),
            "weight_kg": round(generator.uniform(0, 60), 2),
        }
        for index in range(event_count)
    ]


def generate_bodies(template: bytes, encoding: str, count: int) -> Iterator[bytes]:
    for _ in range(count):
        prefix = f"{next(COPY_NUMBERS):08}"
        yield compress_bytes(template.replace(ID_PREFIX.encode(), prefix.encode()), encoding)


def time_request(scenario: Scenario, body: bytes, kind: tuple[str, str], event_count: int) -> float:
    api = scenario.cluster.get_api()
    content_type, headers = CONTENT_TYPES[kind[0]], {"Content-Encoding": kind[1]}
    start_time = time.monotonic()
    result = retry_request(
        functools.partial(api.post_body, body, content_type, headers)
    ).parse_json()
    seconds = time.monotonic() - start_time
    assert result["inserted"] + result["duplicates"] == event_count
    return seconds


def time_command(
    scenario: Scenario, bodies: Iterator[bytes], event_count: int
) -> tuple[float, float]:
    """Return the wall time and the CPU time for one file of the concatenated bodies."""
    path = scenario.directory / "input"
    with path.open("wb") as file:
        file.writelines(bodies)
    start_time, start_usage = time.monotonic(), os.times()
    result = scenario.cluster.run_json_command("ingest", path)
    seconds, usage = time.monotonic() - start_time, os.times()
    assert result["inserted"] + result["duplicates"] == event_count
    return seconds, sum(usage[2:4]) - sum(start_usage[2:4])


def run_scenario() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--request-events", type=int, default=150_000, help="in a large request")
    parser.add_argument("--copies", type=int, default=6, help="large requests in a large file")
    arguments = parser.parse_args()
    small_count, large_count, copy_count = 1000, arguments.request_events, arguments.copies
    events = make_events(large_count)
    rows = []
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        for kind in itertools.product(CONTENT_TYPES, FILE_SUFFIXES):
            format_name, encoding = kind
            cells = [*kind]
            for count, run_count in ((small_count, 21), (large_count, 3)):
                template = encode_events(events[:count], format_name).encode()
                bodies = generate_bodies(template, encoding, run_count)
                times = [1000 * time_request(scenario, body, kind, count) for body in bodies]
                cells.append(f"{statistics.median(times):.1f} ({max(times):.1f})")
                copies = 1 if count == small_count else copy_count
                bodies = generate_bodies(template, encoding, copies)
                seconds, cpu_seconds = time_command(scenario, bodies, copies * count)
                cells.append(f"{1000 * seconds:.0f} ({1000 * cpu_seconds:.0f})")
            rows.append(format_table_row(cells))
    column_names = ["format", "encoding"]
    for count, copies in ((small_count, 1), (large_count, copy_count)):
        column_names += [f"request of {count}, ms (max)", f"file of {copies * count}, ms (CPU)"]
    print_table(column_names, rows)


if __name__ == "__main__":
    run_scenario()
