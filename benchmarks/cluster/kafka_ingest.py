#!/usr/bin/env python3
"""Times `waybill ingest` from a file and from librdkafka's mock cluster, alternately.

Each run stores new events in one cluster. It is timed by the row counts in its status,
from a tenth of them to the last, which omits the consumer's wait to join its group.
"""

import json
import subprocess
import time

from harness.api import Api
from harness.commands import BINARY_PATH
from harness.kafka import start_mock_kafka
from scenario import Scenario, create_parser, format_table_row, open_scenario, print_table

TIMEOUT_SECONDS = 120


def make_records(run_index: int, event_count: int) -> list[bytes]:
    """The records are compressible, because the mock keeps about 5 MiB of each partition."""
    start_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
    return [
        json.dumps(
            {
                "shipment_id": f"R{run_index}-{index // 5}",
                "event_time": f"{start_time}.{index % 5:03}Z",
                "status": ("in_transit", "sorted", "out_for_delivery")[index % 3],
                "carrier": "Northline",
                "customer_id": f"C{index // 5 % 500}",
                "description": "Sorted at the hub",
            }
        ).encode()
        for index in range(event_count)
    ]


def count_stored_events(api: Api) -> int:
    status = api.get_response("/v1/cluster").parse_json()
    return sum(shard["row_count"] for shard in status["shards"])


def measure_rate(scenario: Scenario, source_flags: list[str], event_count: int) -> float:
    """Return events a second."""
    api = scenario.cluster.get_api()
    old_count = count_stored_events(api)
    command = [str(BINARY_PATH), "ingest", *source_flags, "--dir", str(scenario.cluster.directory)]
    samples: list[tuple[float, int]] = []
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            while not samples or samples[-1][1] < event_count:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"ingest stored fewer than {event_count} events: {command}")
                time.sleep(0.01)
                count = count_stored_events(api) - old_count
                if count >= event_count // 10:
                    samples.append((time.monotonic(), count))
        finally:
            process.terminate()
    assert samples[-1][1] == event_count
    return (event_count - samples[0][1]) / (samples[-1][0] - samples[0][0])


def run_scenario() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--events", type=int, default=1_000_000, help="in each run")
    arguments = parser.parse_args()
    rows = []
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        path = scenario.directory / "events.jsonl"
        for run_index in range(3):
            path.write_bytes(b"\n".join(make_records(2 * run_index, arguments.events)) + b"\n")
            file_rate = measure_rate(scenario, [str(path)], arguments.events)
            with start_mock_kafka() as kafka:
                kafka.produce_records(make_records(2 * run_index + 1, arguments.events))
                kafka_rate = measure_rate(scenario, list(kafka.flags), arguments.events)
            cells = [f"{file_rate:.0f}", f"{kafka_rate:.0f}", f"{kafka_rate / file_rate:.2f}"]
            rows.append(format_table_row(cells))
    print_table(["file, events/s", "Kafka, events/s", "ratio"], rows)


if __name__ == "__main__":
    run_scenario()
