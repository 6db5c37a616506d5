#!/usr/bin/env python3
"""One shard with far more data than memory: lookups, queries, seeding, a backup and a restore.

Each node's memory, page cache included, and its read IOPS are limited. Shipments live a week, and
have an order_number. Every answer is compared with the generated events. It needs root, cgroup v1,
waybill_part_generator beside the binary, and disk space for four replicas.
"""

import argparse
import asyncio
import collections
import contextlib
import datetime
import gc
import json
import os
import random
import re
import shutil
import statistics
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from harness.api import Response
from harness.cluster import Cluster
from harness.operations import add_node, cancel_operation, submit_operation
from harness.rack_restart import run_generator, wait_for_index
from node_limits import UNLIMITED_IOPS, NodeLimits, limit_node
from resource_usage import read_cpu_seconds
from scenario import (
    STANDARD_LOOKUPS_PER_SECOND,
    Result,
    Scenario,
    Step,
    create_parser,
    open_scenario,
    run_in_background,
)

MEGABYTE = 10**6
CASE_REQUEST_COUNT = 200
LOOKUP_TIMEOUT_SECONDS = 3
QUERY_TIMEOUT_MS = 15_000
FULL_DAY_EVENT_COUNT = 900_000_000
NODE_SETTINGS = "cache_mib = 16\nscrub_mib_per_second = 0\nslow_commit_ms = 20"
COMMIT_STAGES = ("check", "queue", "encode", "sync", "coordinator")
PHASES = ("lookups", "orders", "aggregate", "load", "seed", "restore")

Timeline = list[dict[str, Any]]


def print_figures(name: str, **figures: object) -> None:
    print(name, *(f"{key}={value}" for key, value in figures.items()), flush=True)


def compute_p99_ms(latencies: Sequence[float]) -> float:
    return round(1e3 * sorted(latencies)[len(latencies) * 99 // 100], 1) if latencies else 0


def check_answer(actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"wrong answer: {actual}, expected {expected}")


def evict_files(directory: Path) -> None:
    os.sync()  # Dirty pages cannot be evicted.
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_timed_operation(
    cluster: Cluster, timeout_seconds: float, *arguments: object
) -> tuple[Result, float]:
    """Return the operation and its seconds. It is cancelled after timeout_seconds."""
    start_time = time.monotonic()
    operation_id = submit_operation(cluster, *arguments)
    api = cluster.get_api()
    while time.monotonic() - start_time < timeout_seconds:
        operation = api.get_response(f"/v1/operations/{operation_id}").parse_json()
        if operation["state"] != "running":
            check_answer(operation["state"], "done")
            return operation, time.monotonic() - start_time
        time.sleep(0.1)
    operation = api.get_response(f"/v1/operations/{operation_id}").parse_json()
    seconds = time.monotonic() - start_time
    cancel_operation(cluster, operation_id)
    return operation, seconds


class ColdLookups:
    """Open-loop lookups of uniformly chosen shipments of all days."""

    def __init__(self, urls: list[str], timelines: list[Timeline]) -> None:
        self.addresses = [urllib.parse.urlsplit(url) for url in urls]
        self.timelines = timelines
        self.latencies: list[float] = []
        self.failure_count = 0

    async def fetch_timeline(self, shipment_id: str) -> bytes:
        address = random.choice(self.addresses)
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        with contextlib.closing(writer):
            writer.write(
                f"GET /v1/shipments/{shipment_id}/events HTTP/1.1\r\n"
                f"Host: {address.netloc}\r\nConnection: close\r\n\r\n".encode()
            )
            return await reader.read()

    async def send_lookup(self, send_time: float) -> None:
        timeline = random.choice(self.timelines)
        with contextlib.suppress(TimeoutError):
            request = self.fetch_timeline(timeline[0]["shipment_id"])
            response = await asyncio.wait_for(request, LOOKUP_TIMEOUT_SECONDS)
            header, _, body = response.partition(b"\r\n\r\n")
            if header.startswith(b"HTTP/1.1 200"):
                check_answer(json.loads(body)["events"], timeline)
                self.latencies.append(time.monotonic() - send_time)
                return
        self.failure_count += 1

    async def send_lookups(self, stop_event: threading.Event) -> None:
        send_time = time.monotonic()
        async with asyncio.TaskGroup() as lookups:
            while not stop_event.is_set():
                await asyncio.sleep(send_time - time.monotonic())
                lookups.create_task(self.send_lookup(send_time))
                send_time += 1 / STANDARD_LOOKUPS_PER_SECOND

    def run_until_stopped(self, stop_event: threading.Event) -> None:
        asyncio.run(self.send_lookups(stop_event))


class LargeReplica:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.arguments = arguments = scenario.arguments
        self.cluster = scenario.cluster
        start_time = time.monotonic()
        data = run_generator(self.cluster, "--history", arguments.days, arguments.rows_per_day)
        self.row_count = data.row_count
        self.timelines = sorted(data.timelines[0], key=lambda events: str(events[-1]["event_time"]))
        gc.freeze()
        self.nodes = list(self.cluster.list_processes("node"))
        self.apis = [self.cluster.get_api(name) for name in self.nodes]
        [shard] = self.cluster.get_status()["shards"]
        self.shard_id, self.byte_count = shard["id"], shard["bytes"]
        self.limits: list[NodeLimits] = []
        self.is_seeded = False
        print_figures(
            "data",
            events=self.row_count,
            mb=self.byte_count // MEGABYTE,
            parts=shard["part_count"],
            seconds=round(time.monotonic() - start_time),
        )

    def sum_cpu_seconds(self) -> float:
        pids = self.cluster.get_pids()
        return sum(read_cpu_seconds(pids[name]) for name in self.nodes)

    def build_indexes(self) -> None:
        start_time = time.monotonic()
        self.cluster.run_command("index", "add", "order_number")
        for position in (0, 1):
            index = wait_for_index(self.cluster, position)
            print_figures(
                f"index {index['field']}",
                seconds=round(time.monotonic() - start_time),
                node_cpu_seconds=round(self.sum_cpu_seconds() / len(self.nodes)),
                bytes_per_event=round(index["bytes"] / len(self.nodes) / self.row_count, 2),
            )

    @contextlib.contextmanager
    def limit_nodes(self, names: Sequence[str]) -> Iterator[None]:
        cache_bytes = int(self.byte_count * self.arguments.cache_percent / 100)
        memory_bytes = cache_bytes + self.arguments.process_mb * MEGABYTE
        with contextlib.ExitStack() as stack:
            for name in names:
                self.limits.append(
                    stack.enter_context(limit_node(self.cluster, name, memory_bytes))
                )
                stack.callback(self.limits.pop)
                self.cluster.wait_until_healthy()
            evict_files(self.cluster.directory)
            self.set_iops(self.arguments.iops)
            yield

    def set_iops(self, iops: int) -> None:
        for limits in self.limits:
            limits.set_iops(iops)

    def sum_reads(self, counter_name: str = "io_serviced") -> int:
        return sum(limits.read_disk_total(counter_name) for limits in self.limits)

    def measure_requests(
        self, name: str, timelines: list[Timeline], send_request: Callable[[Timeline], object]
    ) -> None:
        """Sends one request at a time, for at most 10 s."""
        read_count, byte_count = self.sum_reads(), self.sum_reads("io_service_bytes")
        end_time = time.monotonic() + 10
        latencies = []
        for timeline in timelines:
            start_time = time.monotonic()
            send_request(timeline)
            latencies.append(time.monotonic() - start_time)
            if time.monotonic() > end_time:
                break
        timelines = timelines[: len(latencies)]
        day_counts = [len({event["event_time"][:10] for event in events}) for events in timelines]
        print_figures(
            name,
            reads=round((self.sum_reads() - read_count) / len(timelines), 2),
            days=round(statistics.mean(day_counts), 1),
            kb=(self.sum_reads("io_service_bytes") - byte_count) // len(timelines) // 1000,
            p99_ms=compute_p99_ms(latencies),
        )

    def read_timeline(self, timeline: Timeline) -> None:
        shipment_id = timeline[0]["shipment_id"] if timeline else f"S{random.getrandbits(60)}"
        response = random.choice(self.apis).get_response(f"/v1/shipments/{shipment_id}/events")
        check_answer(response.parse_json()["events"], timeline)

    def resend_event(self, timeline: Timeline) -> None:
        check_answer(random.choice(self.apis).save_events(timeline)["duplicates"], len(timeline))

    def send_query(self, query: Result) -> Response:
        body = json.dumps({**query, "timeout_ms": QUERY_TIMEOUT_MS})
        headers = {"Content-Type": "application/json"}
        return random.choice(self.apis).send_request("POST", "/v1/query", body, headers)

    def find_order(self, timeline: Timeline) -> None:
        value = timeline[0]["order_number"] if timeline else f"PO-{random.getrandbits(60)}x"
        response = self.send_query({"where": {"order_number": value}})
        if response.status_code == 200:
            check_answer(json.loads(response.body)["events"], timeline)
        else:
            print_figures("order query", status=response.status_code)

    def sample_timelines(self, timelines: list[Timeline] | None = None) -> list[Timeline]:
        return random.sample(timelines or self.timelines, CASE_REQUEST_COUNT)

    def measure_lookups(self) -> None:
        with run_in_background(self.create_cold_lookups().run_until_stopped):
            time.sleep(5)  # Loads the dictionaries.
        recent_timelines = self.timelines[-2 * CASE_REQUEST_COUNT :]
        self.measure_requests("old", self.sample_timelines(), self.read_timeline)
        self.measure_requests("recent", self.sample_timelines(recent_timelines), self.read_timeline)
        self.measure_requests("unknown", [[]] * CASE_REQUEST_COUNT, self.read_timeline)
        first_events = [timeline[:1] for timeline in self.sample_timelines()]
        self.measure_requests("resend", first_events, self.resend_event)

    def measure_orders(self) -> None:
        self.measure_requests("order", self.sample_timelines(), self.find_order)
        self.measure_requests("no order", [[]] * CASE_REQUEST_COUNT, self.find_order)

    def measure_aggregate(self) -> None:
        today = datetime.datetime.now(datetime.UTC).date()
        for name, iops in (("limited", self.arguments.iops), ("unlimited", UNLIMITED_IOPS)):
            self.set_iops(iops)
            day_seconds = []
            read_count = self.sum_reads()
            for _ in range(3):
                # A full day is over the size from which a query bypasses the page cache.
                day_count = min(
                    self.arguments.days - 5,
                    1 + 1200 * MEGABYTE * self.arguments.days // self.byte_count,
                )
                first_age = random.randint(day_count + 4, self.arguments.days)
                ages = {"from": first_age, "to": first_age - day_count}
                query: Result = {
                    "group_by": ["status", "hour"],
                    "aggregates": ["count", "avg:weight_kg"],
                    **{
                        key: f"{today - datetime.timedelta(days=age)}T00:00:00Z"
                        for key, age in ages.items()
                    },
                }
                start_time = time.monotonic()
                rows = json.loads(self.send_query(query).body)["rows"]
                row_count = day_count * self.arguments.rows_per_day
                day_share = row_count / FULL_DAY_EVENT_COUNT
                day_seconds.append(round((time.monotonic() - start_time) / day_share))
                check_answer(sum(row["count"] for row in rows), row_count)
            print_figures(
                f"aggregate, {name} IOPS",
                full_day_seconds=",".join(map(str, day_seconds)),
                full_day_reads=round((self.sum_reads() - read_count) / 3 / day_share),
            )
        self.set_iops(self.arguments.iops)

    def create_cold_lookups(self) -> ColdLookups:
        return ColdLookups([api.url for api in self.apis], self.timelines)

    def count_slow_commits(self) -> collections.Counter[str]:
        """By their longest stage."""
        counts = collections.Counter[str]()
        for name in self.nodes:
            for line in re.findall(".*slow commit.*", self.cluster.read_log(name)):
                record = json.loads(line)
                counts[max((record[f"{stage}_ms"], stage) for stage in COMMIT_STAGES)[1]] += 1
        return counts

    def run_load(
        self, name: str, has_cold_lookups: bool, duration_seconds: int, *steps: Step
    ) -> Result:
        """The cold lookups replace those of the standard load."""
        lookups = self.create_cold_lookups()
        excluded_nodes = self.cluster.list_processes("node").keys() - self.nodes
        slow_commit_counts = self.count_slow_commits()
        read_count, start_time = self.sum_reads(), time.monotonic()
        with contextlib.ExitStack() as stack:
            if has_cold_lookups:
                stack.enter_context(run_in_background(lookups.run_until_stopped))
            result = self.scenario.run_load(
                steps,
                excluded_nodes,
                ["--batch-size=21"],
                duration_seconds,
                lookups_per_second=0 if has_cold_lookups else None,
            )
        self.row_count += result["acknowledged_events"]
        seconds = time.monotonic() - start_time
        writes = result["writes"]
        lookup_p99_ms = compute_p99_ms(lookups.latencies) or round(result["lookups"]["p99_ms"], 1)
        print_figures(
            name,
            iops=round((self.sum_reads() - read_count) / len(self.nodes) / seconds),
            ack_p99_worst10s_max="/".join(
                f"{writes[key]:.0f}" for key in ("p99_ms", "worst_10s_p99_ms", "longest_wait_ms")
            ),
            lookup_p99=lookup_p99_ms,
            failed=f"{writes['failures']}+{lookups.failure_count + result['lookups']['failures']}",
            **{
                f"slow_{stage}": count
                for stage, count in (self.count_slow_commits() - slow_commit_counts).items()
            },
        )
        return result

    def measure_load(self) -> None:
        self.run_load("standard load", False, self.arguments.duration)
        self.run_load("cold lookups", True, self.arguments.duration)
        memory_mb = collections.Counter[str]()
        for limits in self.limits:
            for name in ("rss", "cache"):
                memory_mb[name] = max(memory_mb[name], limits.read_memory_bytes(name) // MEGABYTE)
        print_figures("memory, MB", **memory_mb)

    def measure_seed(self) -> None:
        name = add_node(self.cluster)
        seed_seconds = self.arguments.seed_seconds

        def seed_replica() -> None:
            flags = ("--shard", self.shard_id, "--node", name)
            operation, seconds = run_timed_operation(
                self.cluster, seed_seconds, "replica", "add", *flags
            )
            print_figures(
                "seed",
                state=operation["state"],
                seconds=round(seconds),
                mb_per_second=round(operation["copied_bytes"] / MEGABYTE / seconds),
            )
            self.is_seeded = operation["state"] == "done"

        with self.limit_nodes([name]):
            self.run_load("seeding", True, seed_seconds + 10, Step(2, "seed", seed_replica))
        if self.is_seeded:
            # A node prefers its own replica.
            api = self.cluster.get_api(name)
            for timeline in self.sample_timelines():
                check_answer(api.get_timeline(timeline[0]["shipment_id"])["events"], timeline)

    def measure_backups(self, directory: Path) -> None:
        for name in ("backup", "second backup"):
            operation, seconds = run_timed_operation(self.cluster, 3600, "backup", directory)
            counts = operation["backup"]
            print_figures(
                name,
                seconds=round(seconds, 1),
                copied_mb=operation["copied_bytes"] // MEGABYTE,
                verified_mb=counts.get("verified_bytes", 0) // MEGABYTE,
            )


def measure_restore(arguments: argparse.Namespace, directory: Path, source: LargeReplica) -> None:
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        cluster = scenario.cluster
        operation, seconds = run_timed_operation(
            cluster, arguments.restore_seconds, "restore", directory
        )
        api = cluster.get_api()
        print_figures(
            "restore",
            state=operation["state"],
            seconds=round(seconds),
            million_events_per_second=round(operation["restore"]["inserted"] / seconds / 1e6, 2),
        )
        if operation["state"] != "done":
            return
        check_answer(api.count_events(), source.row_count)
        for timeline in source.sample_timelines():
            check_answer(api.get_timeline(timeline[0]["shipment_id"])["events"], timeline)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, shard_count=1, duration_seconds=20, preload_seconds=0)
    add_flag = parser.add_argument
    add_flag("--days", type=int, default=100, help="of generated events")
    add_flag("--rows-per-day", type=int, default=5_800_000, help="of about 35 bytes each")
    add_flag("--iops", type=int, default=3000, help="of each node")
    add_flag("--cache-percent", type=float, default=1.3, help="of the data, as a node's memory")
    add_flag("--process-mb", type=int, default=150, help="added to a node's memory")
    add_flag(
        "--indexes", action=argparse.BooleanOptionalAction, default=True, help="release 3 has none"
    )
    add_flag("--phases", nargs="+", choices=PHASES, default=PHASES, help="what to measure")
    add_flag("--runs", type=int, default=3, help="of each phase but the seed and the backups")
    add_flag("--seed-seconds", type=int, default=120, help="after which the seed is cancelled")
    add_flag("--restore-seconds", type=int, default=300, help="after which it is cancelled")
    add_flag("--backup-dir", type=Path, default=Path("/var/tmp"), help="parent of the backup")
    parser.set_defaults(verify=False)
    return parser.parse_args()


def run_scenario() -> None:
    arguments = parse_arguments()
    backup_directory = arguments.backup_dir / f"waybill-backup-{os.getpid()}"
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, backup_directory, ignore_errors=True)
        with open_scenario(arguments) as scenario:
            scenario.start_cluster(node_settings=NODE_SETTINGS)
            replica = LargeReplica(scenario)
            if arguments.indexes:
                replica.build_indexes()
            with replica.limit_nodes(replica.nodes):
                for phase in arguments.runs * PHASES[:4] + ("seed",):
                    if phase in arguments.phases:
                        getattr(replica, f"measure_{phase}")()
                check_answer(replica.apis[0].count_events(), replica.row_count)
            if "restore" not in arguments.phases:
                return
            # Without the limits, which would count a backup in a tmpfs as the node's memory.
            replica.measure_backups(backup_directory)
        for _ in range(arguments.runs):
            measure_restore(arguments, backup_directory, replica)


if __name__ == "__main__":
    run_scenario()
