"""Runs `waybill bench --verify` on a temporary local cluster, with timed steps beside it.

    arguments = create_parser(__doc__).parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        steps = [Step(10, "kill node-0", lambda: scenario.cluster.kill_processes("node-0"))]
        scenario.report_result("kill", scenario.run_load(steps))

Progress goes to standard error. Each result is a line of text and a line of JSON on standard
output. The exit code is 1 if a request failed or an answer was wrong; latency is only reported.
WAYBILL_BINARY selects a binary other than build/waybill.
"""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import json
import math
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import BackgroundCommand, start_waybill
from harness.credentials import get_credentials
from harness.ports import reserve_ports
from harness.waiting import wait_until
from machine_usage import MachineSampler
from resource_usage import ResourceSampler

STANDARD_EVENTS_PER_SECOND = 500_000 / 48  # For each shard.
STANDARD_LOOKUPS_PER_SECOND = 30_000 / 48
SAMPLE_INTERVAL_SECONDS = 1
PRELOAD_TIMEOUT_SECONDS = 1800
PROGRESS_PATTERN = re.compile(
    r"^ *(\d+) s +(\d+) events/s, p99 +([\d.]+) ms +\d+ lookups/s, p99 +([\d.]+) ms", re.MULTILINE
)

Result = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Step:
    """An action that starts start_seconds into the load, or when the previous step has ended."""

    start_seconds: float
    description: str
    action: Callable[[], object]


def print_progress(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def create_parser(
    description: str | None,
    shard_count: int = 4,
    duration_seconds: int = 120,
    preload_seconds: float = 30,
) -> argparse.ArgumentParser:
    """Return a parser with the flags of every scenario. The parameters are their defaults."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("--shards", type=int, default=shard_count, help="each has three nodes")
    add_flag("--duration", type=int, default=duration_seconds, help="seconds of timed load")
    add_flag("--load-factor", type=float, default=1, help="multiple of the standard load")
    add_flag("--preload-seconds", type=float, default=preload_seconds, help="of the same load")
    add_flag("--verify", action=argparse.BooleanOptionalAction, default=True, help="by an export")
    add_flag("--secure", action="store_true", help="with TLS on every port, and API keys")
    add_flag("--node-setting", action="append", default=[], help="a line of node.toml")
    add_flag("--temp-dir", type=Path, default=tempfile.gettempdir(), help="parent of the data")
    add_flag("--log-dir", type=Path, help="directory that receives a copy of every log")
    return parser


def format_latencies(summary: Result) -> str:
    return (
        f"p99 {summary['p99_ms']:.1f} ms, worst 10 s p99 {summary['worst_10s_p99_ms']:.1f} ms, "
        f"longest wait {summary['longest_wait_ms']:.0f} ms"
    )


def format_result(name: str, result: Result) -> str:
    writes, lookups = result["writes"], result["lookups"]
    return (
        f"{name}: {result['shards']} shards, {result['events_per_second']:.0f} events/s; "
        f"ack {format_latencies(writes)}; lookup {format_latencies(lookups)}; "
        f"{result['cores']['total']:.1f} cores, node RSS {result['peak_rss_mib']['node']} MiB; "
        f"{writes['retries'] + lookups['retries']} retries, "
        f"{writes['failures'] + lookups['failures']} failures, "
        f"{result['wrong_answers']['total']} wrong answers"
    )


def format_table_row(cells: Sequence[object]) -> str:
    return f"| {' | '.join(map(str, cells))} |"


def print_table(column_names: Sequence[str], rows: Sequence[str]) -> None:
    print(format_table_row(column_names), "|---" * len(column_names) + "|", *rows, sep="\n")


def parse_timeline(progress_text: str) -> list[Result]:
    return [
        {"second": int(second), "events": int(events), "ack": float(ack), "lookup": float(lookup)}
        for second, events, ack, lookup in PROGRESS_PATTERN.findall(progress_text)
    ]


def add_step_latencies(step_records: list[Result], timeline: list[Result]) -> None:
    """Add the highest one-second p99 between the start of each step and that of the next."""
    starts = [record["start_seconds"] for record in step_records] + [math.inf]
    for record, next_start in zip(step_records, starts[1:], strict=True):
        seconds = [
            row for row in timeline if record["start_seconds"] < row["second"] <= next_start + 1
        ]
        for kind in ("ack", "lookup"):
            record[f"worst_1s_{kind}_p99_ms"] = max((row[kind] for row in seconds), default=None)


class Scenario:
    def __init__(self, arguments: argparse.Namespace, directory: Path, base_port: int) -> None:
        self.arguments = arguments
        self.directory = directory
        self.cluster = Cluster(directory / "cluster", base_port)
        self.run_count = 0
        self.is_successful = True

    def start_cluster(self, *up_flags: object, node_settings: str = "") -> None:
        """node_settings is the content of node.toml."""
        self.cluster.directory.mkdir(exist_ok=True)
        node_settings = "\n".join([node_settings, *self.arguments.node_setting]).strip()
        if node_settings:
            (self.cluster.directory / "node.toml").write_text(node_settings)
        print_progress(f"starting {self.arguments.shards} shards in {self.cluster.directory}")
        security_flags = ["--secure"] if self.arguments.secure else []
        self.cluster.bring_up("--shards", self.arguments.shards, *security_flags, *up_flags)

    def start_bench(
        self, name: str, *arguments: object
    ) -> contextlib.AbstractContextManager[BackgroundCommand]:
        environment = get_credentials(self.cluster.get_api().url).build_environment()
        return start_waybill(self.directory / f"bench-{name}", *arguments, environment=environment)

    def build_bench_arguments(
        self,
        excluded_nodes: Collection[str],
        events_per_second: float | None = None,
        lookups_per_second: float | None = None,
    ) -> list[str]:
        """A rate of None is the standard one, multiplied by --load-factor."""
        arguments = self.arguments
        scale = arguments.shards * arguments.load_factor
        if events_per_second is None:
            events_per_second = STANDARD_EVENTS_PER_SECOND * scale
        if lookups_per_second is None:
            lookups_per_second = STANDARD_LOOKUPS_PER_SECOND * scale
        nodes = self.cluster.list_processes("node")
        urls = [node["http_url"] for name, node in nodes.items() if name not in excluded_nodes]
        return [
            *("bench", "--json", "--no-discover", f"--endpoint={','.join(urls)}"),
            *(["--verify"] if arguments.verify else []),
            f"--events-per-second={round(events_per_second)}",
            f"--lookups-per-second={round(lookups_per_second)}",
            f"--preload={round(events_per_second * arguments.preload_seconds)}",
        ]

    def run_load(
        self,
        steps: Sequence[Step] = (),
        excluded_nodes: Collection[str] = (),
        bench_flags: Sequence[str] = (),
        duration_seconds: int | None = None,
        events_per_second: float | None = None,
        lookups_per_second: float | None = None,
    ) -> Result:
        """Return the result of `waybill bench`, with resource usage, steps and a timeline.

        The driver sends nothing to excluded_nodes, which should name every node that a step pauses.
        """
        self.run_count += 1
        duration = duration_seconds or self.arguments.duration
        arguments = [
            *self.build_bench_arguments(excluded_nodes, events_per_second, lookups_per_second),
            f"--duration={duration}",
            *bench_flags,
        ]
        with self.start_bench(str(self.run_count), *arguments) as bench:
            start_time = wait_for_timed_phase(bench)
            end_time = start_time + duration
            sampler, machine = ResourceSampler(self.cluster), MachineSampler(self.directory)
            with sample_until(end_time, sampler, machine):
                step_records = [run_step(step, start_time, end_time) for step in steps]
                wait_until(
                    lambda: time.monotonic() >= end_time or not bench.is_running(),
                    "the end of the load",
                    math.inf,
                )
            part_counts = [shard["part_count"] for shard in self.cluster.get_status()["shards"]]
            print_progress("the load has ended; waiting for the driver")
            result = self.read_result(bench)
        timeline = parse_timeline(bench.read_stderr())
        add_step_latencies(step_records, timeline)
        return {
            **result,
            **sampler.get_summary(),
            "parts_per_shard": {"min": min(part_counts), "max": max(part_counts)},
            "machine": machine.list_intervals(),
            "steps": step_records,
            "timeline": timeline,
        }

    def read_result(self, bench: BackgroundCommand) -> Result:
        """Wait for `waybill bench` to exit, and return its result."""
        bench.process.wait()
        if not bench.read_stdout():
            raise RuntimeError(f"waybill bench printed no result:\n{bench.read_stderr()[-2000:]}")
        result: Result = json.loads(bench.read_stdout())
        self.is_successful &= result["successful"]
        return result

    def report_result(self, name: str, result: Result, **measurements: object) -> None:
        """Print a result of run_load, and the scenario's own measurements."""
        suffix = "".join(f"; {key} {value}" for key, value in measurements.items())
        print(format_result(name, result) + suffix)
        print(json.dumps({"scenario": name, **measurements, **result}), flush=True)

    def copy_logs(self, log_directory: Path) -> None:
        log_directory.mkdir(parents=True, exist_ok=True)
        for path in self.cluster.directory.glob("*/log"):
            shutil.copy(path, log_directory / f"{path.parent.name}.log")
        for path in self.directory.glob("bench-*"):
            shutil.copy(path, log_directory)

    def delete_data(self) -> None:
        """Delete in parallel: with the mount option `discard`, each file waits for the disk."""
        directories = list(self.cluster.directory.glob("*/data"))
        with concurrent.futures.ThreadPoolExecutor(max(1, len(directories))) as executor:
            list(executor.map(subprocess.call, (["rm", "-rf", path] for path in directories)))


def wait_for_timed_phase(bench: BackgroundCommand) -> float:
    """Wait for the end of the preload, and return the monotonic start time of the timed load."""

    def read_timeline() -> list[Result]:
        if not bench.is_running():
            raise RuntimeError(f"waybill bench exited early:\n{bench.read_stderr()[-2000:]}")
        return parse_timeline(bench.read_stderr())

    timeline = wait_until(read_timeline, "the end of the preload", PRELOAD_TIMEOUT_SECONDS)
    print_progress("the timed load has started")
    return time.monotonic() - int(timeline[-1]["second"])


def run_step(step: Step, start_time: float, end_time: float) -> Result:
    time.sleep(max(0, start_time + step.start_seconds - time.monotonic()))
    step_start_time = time.monotonic()
    print_progress(f"{step_start_time - start_time:6.1f} s  {step.description}")
    step.action()
    if time.monotonic() > end_time:
        raise RuntimeError(f"step '{step.description}' ended after the load; raise --duration")
    return {
        "description": step.description,
        "start_seconds": round(step_start_time - start_time, 2),
        "duration_seconds": round(time.monotonic() - step_start_time, 2),
    }


@contextlib.contextmanager
def run_in_background(function: Callable[[threading.Event], None]) -> Iterator[None]:
    """Run function on a thread. On exit, set its event, wait for it and raise its exception."""
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(function, stop_event)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


@contextlib.contextmanager
def sample_until(end_time: float, *samplers: ResourceSampler | MachineSampler) -> Iterator[None]:
    def take_samples() -> None:
        for sampler in samplers:
            sampler.take_sample()

    def sample_until_stopped(stop_event: threading.Event) -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS) and time.monotonic() < end_time:
            take_samples()

    with run_in_background(sample_until_stopped):
        yield
    take_samples()


@contextlib.contextmanager
def open_scenario(arguments: argparse.Namespace) -> Iterator[Scenario]:
    """Yield a Scenario whose cluster has not started. Afterwards, stop it and delete its data."""
    # The cluster's processes are detached, so they must also be stopped on SIGTERM.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory(prefix="waybill-scenario-", dir=arguments.temp_dir) as path,
        reserve_ports(is_large=True) as base_port,
    ):
        scenario = Scenario(arguments, Path(path), base_port)
        try:
            yield scenario
        finally:
            if scenario.cluster.exists():
                scenario.cluster.run_command("local", "down")
            if arguments.log_dir:
                scenario.copy_logs(arguments.log_dir)
            scenario.delete_data()
    if not scenario.is_successful:
        sys.exit("a request failed or an answer was wrong; see error_samples in the result")
