#!/usr/bin/env python3
"""Seeds a replica from a cold page cache, under load, while merges replace the shard's old parts.

The shard's history has closed days of one large part, and open days that lack one part for a
merge. Late events complete the open days in random order, so the seeding replica cannot know which
merge comes next. The same load runs first without seeding, for comparison. Every lookup goes to a
donor.
"""

import argparse
import contextlib
import dataclasses
import datetime
import functools
import json
import math
import os
import random
import statistics
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from harness.api import retry_request
from harness.rack_restart import run_generator
from resource_usage import evict_file_pages
from scenario import (
    Result,
    Scenario,
    Step,
    create_parser,
    open_scenario,
    print_progress,
    run_in_background,
)

MEGABYTE = 10**6
NEWEST_GENERATED_DAY_AGE = 5
CLOSED_DAY_ROW_COUNT = 2_400_000
# Only a tier merge gives late events a part of their day. These settings make one every 4 s.
NODE_SETTINGS = "merge_fan_in = 4\ninsert_merge_delay_ms = 500"
# Eight parts of 4,096 to 32,767 rows are merged, and a day needs 4,096 to get a part of its own.
OPEN_DAY_PART_COUNT = 7
OPEN_PART_ROW_COUNT = 32_000
LATE_BATCH_SIZE = 4_200
WARM_UP_SECONDS = 10
START_SECONDS = 2
POLL_INTERVAL_SECONDS = 0.25


def get_day_start(age_days: int) -> datetime.datetime:
    today = datetime.datetime.now(datetime.UTC).replace(hour=0, minute=0, second=0, microsecond=0)
    return today - datetime.timedelta(days=age_days)


def encode_late_batch(day_start: datetime.datetime) -> bytes:
    event_time = day_start.isoformat()
    return "".join(
        json.dumps({"shipment_id": f"late-{index}", "event_time": event_time}) + "\n"
        for index in range(LATE_BATCH_SIZE)
    ).encode()


def measure_part_bytes(data_directory: Path) -> int:
    byte_count = 0
    for path in [*data_directory.glob("parts/*"), *data_directory.glob("staging/*")]:
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def average_p99(result: Result, kind: str, start_seconds: float, end_seconds: float) -> float:
    """Return the mean of the one-second p99 latencies in the interval."""
    rows = [row for row in result["timeline"] if start_seconds < row["second"] <= end_seconds + 1]
    return round(float(statistics.mean(row[kind] for row in rows)), 2)


@dataclasses.dataclass
class SeedMeasurements:
    seconds: float = 0
    copied_bytes: int = 0
    final_bytes: int = 0
    merged_old_part_count: int = 0
    # The most that the part files of one node exceeded the shard's size.
    donor_excess_bytes: int = 0
    recipient_excess_bytes: int = 0


class Seeding:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.arguments = arguments = scenario.arguments
        self.cluster = scenario.cluster
        self.donors = self.cluster.list_replica_nodes(0)
        self.api = self.cluster.get_api(self.donors[0])
        load_seconds = WARM_UP_SECONDS + arguments.steady_seconds + arguments.duration
        open_day_count = math.ceil(1.1 * load_seconds * arguments.merges_per_minute / 60)
        print_progress(f"generating {open_day_count} open and {arguments.closed_days} closed days")
        flags = ["--large-days", open_day_count, OPEN_DAY_PART_COUNT, OPEN_PART_ROW_COUNT]
        if arguments.closed_days:
            flags += ["--large-days", arguments.closed_days, 1, CLOSED_DAY_ROW_COUNT]
        self.history_end = get_day_start(NEWEST_GENERATED_DAY_AGE - 1)
        self.history_row_count = run_generator(self.cluster, *flags).row_count
        self.open_days = [
            self.history_end - datetime.timedelta(days=1 + index) for index in range(open_day_count)
        ]
        random.shuffle(self.open_days)
        self.recipient = self.cluster.run_json_command("local", "add-node")["name"]
        self.directories = {
            name: self.cluster.get_data_directory(name) for name in [*self.donors, self.recipient]
        }
        self.seed = SeedMeasurements()
        os.sync()  # Dirty pages cannot be evicted.

    @contextlib.contextmanager
    def send_late_events(self) -> Iterator[None]:

        def send_until_stopped(stop_event: threading.Event) -> None:
            send_time = time.monotonic()
            while self.open_days and not stop_event.wait(max(0, send_time - time.monotonic())):
                body = encode_late_batch(self.open_days.pop())
                retry_request(functools.partial(self.api.post_body, body)).parse_json()
                self.history_row_count += LATE_BATCH_SIZE
                send_time += 60 / self.arguments.merges_per_minute

        with run_in_background(send_until_stopped):
            yield

    def evict_caches(self) -> None:
        for directory in self.directories.values():
            evict_file_pages(directory)

    def list_open_part_ids(self) -> set[str]:
        parts = self.cluster.list_parts(0, self.donors[0])
        return {part["id"] for part in parts if part["rows"] == OPEN_PART_ROW_COUNT}

    def sample_disk_use(self) -> None:
        seed = self.seed
        [shard] = self.api.get_response("/v1/cluster").parse_json()["shards"]
        seed.final_bytes = shard["bytes"]
        excess_bytes = {
            name: measure_part_bytes(directory) - seed.final_bytes
            for name, directory in self.directories.items()
        }
        seed.recipient_excess_bytes = max(
            seed.recipient_excess_bytes, excess_bytes.pop(self.recipient)
        )
        seed.donor_excess_bytes = max(seed.donor_excess_bytes, *excess_bytes.values())

    def seed_replica(self) -> None:
        shard_id = self.cluster.get_status()["shards"][0]["id"]
        old_part_ids = self.list_open_part_ids()
        start_time = time.monotonic()
        operation = self.cluster.run_json_command(
            "replica", "add", "--shard", shard_id, "--node", self.recipient
        )
        while operation["state"] == "running":
            if time.monotonic() - start_time > self.arguments.duration:
                raise RuntimeError(f"seeding outlasted the load; raise --duration: {operation}")
            time.sleep(POLL_INTERVAL_SECONDS)
            self.sample_disk_use()
            operation = self.api.get_response(f"/v1/operations/{operation['id']}").parse_json()
            self.seed.copied_bytes = max(self.seed.copied_bytes, operation["copied_bytes"])
        if operation["state"] != "done":
            raise RuntimeError(f"the operation did not succeed: {operation}")
        self.seed.seconds = time.monotonic() - start_time
        self.seed.merged_old_part_count = len(old_part_ids - self.list_open_part_ids())

    def run_load(self, duration_seconds: int, *steps: Step) -> Result:
        steps = (Step(0, "evict the page cache", self.evict_caches), *steps)
        with self.send_late_events():
            return self.scenario.run_load(steps, [self.recipient], (), duration_seconds)

    def check_recipient(self) -> None:
        """A node prefers its own replica, so this reads the copy."""
        self.cluster.wait_until_healthy()
        api = self.cluster.get_api(self.recipient)
        row_count = api.count_events(to=self.history_end.isoformat())
        if row_count != self.history_row_count:
            raise RuntimeError(f"the copy has {row_count} rows, expected {self.history_row_count}")

    def run_cases(self) -> None:
        self.run_load(WARM_UP_SECONDS)
        steady = self.run_load(self.arguments.steady_seconds)
        self.scenario.report_result("steady", steady)

        result = self.run_load(
            self.arguments.duration, Step(START_SECONDS, "add a replica", self.seed_replica)
        )
        self.check_recipient()
        seed = self.seed
        start_seconds = result["steps"][-1]["start_seconds"]
        # The same seconds of both runs are compared, because the page cache refills during each.
        interval = (start_seconds, start_seconds + seed.seconds)
        steady_p99 = average_p99(steady, "lookup", *interval)
        self.scenario.report_result(
            "seeding",
            result,
            mean_1s_lookup_p99_ms=average_p99(result, "lookup", *interval),
            steady_mean_1s_lookup_p99_ms=steady_p99,
            lookup_p99_limit_ms=round(1.25 * steady_p99 + 1, 2),
            mean_1s_ack_p99_ms=average_p99(result, "ack", *interval),
            steady_mean_1s_ack_p99_ms=average_p99(steady, "ack", *interval),
            seed_seconds=round(seed.seconds, 1),
            final_mb=seed.final_bytes // MEGABYTE,
            mb_per_second=round(seed.final_bytes / MEGABYTE / seed.seconds),
            copied_ratio=round(seed.copied_bytes / seed.final_bytes, 3),
            old_merges_per_minute=round(
                seed.merged_old_part_count / OPEN_DAY_PART_COUNT * 60 / seed.seconds
            ),
            donor_excess_mb=seed.donor_excess_bytes // MEGABYTE,
            recipient_excess_mb=seed.recipient_excess_bytes // MEGABYTE,
        )


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, shard_count=1, duration_seconds=40, preload_seconds=0)
    add_flag = parser.add_argument
    add_flag("--steady-seconds", type=int, default=25, help="of load without seeding")
    add_flag("--closed-days", type=int, default=24, help="of about 100 MB each")
    add_flag("--merges-per-minute", type=float, default=65, help="of about 10 MB of old parts")
    add_flag("--max-transfer-rate", help="the setting, such as 20MB/s")
    add_flag("--min-transfer-rate", help="the setting; equal limits give a fixed rate")
    arguments = parser.parse_args()
    if arguments.shards != 1:
        parser.error(f"--shards is {arguments.shards}, expected 1")
    return arguments


def run_scenario() -> None:
    arguments = parse_arguments()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster(node_settings=NODE_SETTINGS)
        for name in ("max_transfer_rate", "min_transfer_rate"):
            if rate := getattr(arguments, name):
                scenario.cluster.run_command("settings", "set", name, rate)
        Seeding(scenario).run_cases()


if __name__ == "__main__":
    run_scenario()
