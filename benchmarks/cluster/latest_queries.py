#!/usr/bin/env python3
"""Compares two queries over each shipment's last event with SQLite's answers, on random events."""

import csv
import random
import re
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.commands import start_waybill
from harness.events import format_time
from scenario import create_parser, open_scenario, print_progress

COLUMNS = "shipment_id", "event_time", "customer_id", "status"
STATUSES = ["delivered"] * 6 + ["in_transit"] * 3 + ["exception"]
TIMES = [format_time(seconds) for seconds in range(0, 7 * 86_400, 60)]
STALE_TIME = format_time(5 * 86_400)
# The flags of `waybill query`, and the same conditions in SQL.
QUERIES = {
    "one customer's shipments in exception": (
        ["--where", "customer_id=C1", "--latest-where", "status=exception"],
        "customer_id = 'C1'",
        "status = 'exception'",
    ),
    "no scan in 48 hours": (
        ["--latest-where", "status!=delivered", "--latest-where", f"event_time<{STALE_TIME}"],
        "true",
        f"status != 'delivered' AND event_time < '{STALE_TIME}'",
    ),
}


def generate_events(shipment_count: int, rng: random.Random) -> Iterator[tuple[str, ...]]:
    """A few customers have most shipments, and a shipment's events arrive in any order."""
    for index in range(shipment_count):
        customer_id = f"C{int(rng.paretovariate(0.3)) % 20_000}"
        for event_time in rng.sample(TIMES, rng.randint(1, 3)):
            yield f"S{index:08}", event_time, customer_id, rng.choice(STATUSES)


def run_to_file(cluster: Cluster, prefix: Path, *arguments: object) -> Path:
    with start_waybill(prefix, *arguments, "--dir", cluster.directory) as command:
        command.process.wait()
        command.wait_for_exit()
        return command.stdout_path


def get_peak_rss_mib(cluster: Cluster) -> int:
    pids = [node["pid"] for node in cluster.list_processes("node").values()]
    statuses = "".join(Path(f"/proc/{pid}/status").read_text() for pid in pids)
    return max(map(int, re.findall(r"VmHWM:\s*(\d+)", statuses))) // 1024


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=2)
    parser.add_argument("--shipments", type=int, default=10_000_000, help="with 1 to 3 events each")
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario:
        cluster, path = scenario.cluster, scenario.directory / "events.csv"
        database = sqlite3.connect(scenario.directory / "events.db")
        database.execute(f"CREATE TABLE events ({', '.join(COLUMNS)})")
        events = generate_events(arguments.shipments, random.Random())
        database.executemany("INSERT INTO events VALUES (?, ?, ?, ?)", events)
        with path.open("w") as file:
            csv.writer(file).writerow(COLUMNS)
            csv.writer(file).writerows(database.execute("SELECT * FROM events"))
        scenario.start_cluster()
        run_to_file(cluster, scenario.directory / "ingest", "ingest", "--concurrency", 1, path)
        print_progress(f"ingested; the peak RSS of a node is {get_peak_rss_mib(cluster)} MiB")
        for name, (flags, selection, test) in QUERIES.items():
            flags = [*flags, "--consistency", "strong", "--csv", "--fields", ",".join(COLUMNS)]
            start_time = time.monotonic()
            output = run_to_file(cluster, scenario.directory / "query", "query", "--latest", *flags)
            seconds = time.monotonic() - start_time
            rows = sorted(output.read_text().splitlines()[1:])
            # With max(), SQLite takes the other columns from the row that has the maximum.
            expected_rows = database.execute(
                f"""SELECT * FROM (SELECT shipment_id, max(event_time) AS event_time, customer_id,
                    status FROM events WHERE {selection} GROUP BY shipment_id) WHERE {test}"""
            )
            is_equal = rows == sorted(map(",".join, expected_rows))
            scenario.is_successful &= is_equal and bool(rows)
            print(
                f"{name}: {len(rows)} shipments in {seconds:.1f} s, equal to SQLite: {is_equal}; "
                f"peak node RSS {get_peak_rss_mib(cluster)} MiB",
                flush=True,
            )


if __name__ == "__main__":
    run_scenario()
