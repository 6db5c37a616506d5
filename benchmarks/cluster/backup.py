#!/usr/bin/env python3
"""Backs up a cluster under load, twice, and restores the backup into other clusters.

The first restore goes into an idle cluster, and the second into one under the standard load. Rates
are for each shard. A phase's p99 is the median and the maximum of its one-second values.
"""

import argparse
import json
import statistics
import time
from pathlib import Path

from harness.commands import run_waybill_json
from harness.operations import run_operation
from scenario import Result, Scenario, Step, create_parser, open_scenario, print_table

STEADY_SECONDS = 8
MEGABYTE = 10**6


def format_p99(result: Result, kind: str, start_seconds: float, end_seconds: float) -> str:
    rows = [row for row in result["timeline"] if start_seconds < row["second"] <= end_seconds + 1]
    values = [row[kind] for row in rows]
    return f"{statistics.median(values):.1f}, {max(values):.1f}"


class Report:
    def __init__(self) -> None:
        self.rows: list[str] = []

    def add_phase(self, name: str, seconds: float, rate: str = "", latencies: str = " | ") -> None:
        self.rows.append(f"| {name} | {seconds:.1f} | {rate} | {latencies} |")

    def add_operation(
        self, name: str, shard_count: int, operation: Result, seconds: float, latencies: str = " | "
    ) -> None:
        print(json.dumps({"scenario": name, "seconds": seconds, **operation}), flush=True)
        megabytes = operation["copied_bytes"] / MEGABYTE
        rate = f"{megabytes / shard_count / seconds:.0f} MB/s of {megabytes:.0f} MB"
        if "restore" in operation:
            rate = f"{operation['restore']['events'] / shard_count / seconds:,.0f} events/s"
        self.add_phase(name, seconds, rate, latencies)

    def run_under_load(self, scenario: Scenario, commands: dict[str, list[object]]) -> None:
        operations: list[Result] = []
        steps = [
            Step(
                STEADY_SECONDS,
                name,
                lambda command=command: operations.append(  # type: ignore[misc]
                    run_operation(scenario.cluster, *command)
                ),
            )
            for name, command in commands.items()
        ]
        result = scenario.run_load(steps)
        scenario.report_result(", ".join(commands), result)

        def format_latencies(start_seconds: float, end_seconds: float) -> str:
            kinds = ("ack", "lookup")
            return " | ".join(format_p99(result, k, start_seconds, end_seconds) for k in kinds)

        self.add_phase("steady", STEADY_SECONDS, "", format_latencies(1, STEADY_SECONDS - 1))
        for step, operation in zip(result["steps"], operations, strict=True):
            start, seconds = step["start_seconds"], step["duration_seconds"]
            latencies = format_latencies(start, start + seconds)
            self.add_operation(
                step["description"], scenario.arguments.shards, operation, seconds, latencies
            )


def measure_restores(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    arguments.preload_seconds = 0
    arguments.shards = arguments.target_shards
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        for name in ("restore, idle", "the same restore again"):
            start_time = time.monotonic()
            operation = run_operation(scenario.cluster, "restore", directory)
            report.add_operation(name, arguments.shards, operation, time.monotonic() - start_time)
    arguments.duration = arguments.restore_duration
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        report.run_under_load(scenario, {"restore, under load": ["restore", directory]})


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=2, duration_seconds=30, preload_seconds=300)
    parser.add_argument("--target-shards", type=int, default=3, help="of the restored clusters")
    parser.add_argument("--restore-duration", type=int, default=45, help="seconds of its load")
    parser.set_defaults(verify=False)
    arguments = parser.parse_args()
    report = Report()
    with open_scenario(arguments) as scenario:
        directory = scenario.directory / "backups"
        scenario.start_cluster()
        command: list[object] = ["backup", directory]
        report.run_under_load(scenario, {"full backup": command, "incremental backup": command})
        scenario.cluster.run_command("local", "down")
        start_time = time.monotonic()
        [verification] = run_waybill_json("backup", "verify", directory)["backups"]
        seconds = time.monotonic() - start_time
        megabytes = verification["checked_bytes"] / MEGABYTE
        report.add_phase("offline verification", seconds, f"{megabytes / seconds:.0f} MB/s in all")
        measure_restores(arguments, directory, report)
    print_table(["phase", "seconds", "rate", "ack p99, ms", "lookup p99, ms"], report.rows)


if __name__ == "__main__":
    run_scenario()
