#!/usr/bin/env python3
"""Runs the standard load alone, beside a feed consumer, and beside a mirror, in turns.

In "catch-up", new consumers read the feed from its start beside the load. In "mirror-faults", a
writer and the appending coordinator of each cluster, and the mirror, are killed and restarted.

Beside a consumer or a mirror, one event is retracted for each 1,000 of the load. The lag is the
time from the acknowledgement of a probe event to its line from `waybill changes --follow`, or to a
strong read of the mirror that has it.
"""

import concurrent.futures
import contextlib
import hashlib
import itertools
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

from harness.api import Api
from harness.cluster import Cluster, reserve_cluster
from harness.commands import BINARY_PATH, BackgroundCommand, start_waybill
from harness.erasure import retract_events
from harness.events import make_batch, make_event
from harness.waiting import wait_until
from scenario import (
    STANDARD_EVENTS_PER_SECOND,
    Result,
    Scenario,
    Step,
    create_parser,
    format_result,
    open_scenario,
    run_in_background,
)

PROBE_INTERVAL_SECONDS = 0.02
RETRACTION_INTERVAL_SECONDS = 0.1
FAULT_SECONDS = 1
DETAIL_KEYS = "lag", "catch_up", "copied_events_per_second", "has_equal_exports"
PROBE_NUMBERS = itertools.count()


def join_urls(cluster: Cluster) -> str:
    return ",".join(node["http_url"] for node in cluster.list_processes("node").values())


def list_partition_flags(scenario: Scenario, cursor_prefix: Path) -> list[list[str]]:
    count = scenario.arguments.partitions
    return [
        [f"--partition={index}/{count}", f"--cursor-file={cursor_prefix}-{index}"]
        for index in range(count)
    ]


@contextlib.contextmanager
def start_consumer(cluster: Cluster, *flags: str) -> Iterator[subprocess.Popen[bytes]]:
    command = [str(BINARY_PATH), "changes", "--endpoint", join_urls(cluster), *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


class Probes:
    def __init__(self, api: Api) -> None:
        self.api = api
        self.ack_times: dict[str, float] = {}
        self.arrival_times: dict[str, float] = {}

    def send_probes(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(PROBE_INTERVAL_SECONDS):
            shipment_id = f"probe-{next(PROBE_NUMBERS)}"
            self.api.save_events([make_event(shipment_id)])
            self.ack_times[shipment_id] = time.monotonic()

    def list_pending_ids(self) -> list[str]:
        return [name for name in list(self.ack_times) if name not in self.arrival_times]

    def read_feed(self, consumer: subprocess.Popen[bytes]) -> None:
        command = ["grep", "--line-buffered", "--only-matching", '"probe-[0-9]*']
        with subprocess.Popen(command, stdin=consumer.stdout, stdout=subprocess.PIPE) as process:
            for line in process.stdout or []:
                self.arrival_times[line[1:-1].decode()] = time.monotonic()

    def poll_mirror(self, api: Api, stop_event: threading.Event) -> None:
        while not stop_event.wait(PROBE_INTERVAL_SECONDS):
            if shipment_ids := self.list_pending_ids()[:1000]:
                for name, event in api.get_latest(shipment_ids).items():
                    if event:
                        self.arrival_times[name] = time.monotonic()

    def summarize_lag(self) -> dict[str, int]:
        lags = [self.arrival_times[name] - ack_time for name, ack_time in self.ack_times.items()]
        percentiles = statistics.quantiles(lags, n=100)
        return {"p50_ms": round(1000 * percentiles[49]), "p99_ms": round(1000 * percentiles[98])}


def send_retractions(api: Api, event_count: int, stop_event: threading.Event) -> None:
    events = make_batch(event_count)
    while not stop_event.wait(RETRACTION_INTERVAL_SECONDS):
        retract_events(api, events)
        events = make_batch(event_count)
        api.save_events(events)


def run_probed_load(scenario: Scenario, probes: Probes, steps: Sequence[Step] = ()) -> Result:
    events_per_second = STANDARD_EVENTS_PER_SECOND * scenario.arguments.shards
    event_count = max(1, round(events_per_second * RETRACTION_INTERVAL_SECONDS / 1000))
    with (
        run_in_background(probes.send_probes),
        run_in_background(partial(send_retractions, probes.api, event_count)),
    ):
        result = scenario.run_load(steps)
    wait_until(lambda: not probes.list_pending_ids(), "the last probes")
    return result | {"lag": probes.summarize_lag()}


def run_alone(scenario: Scenario) -> Result:
    """The probes double the number of writes, so the baseline has them too."""
    with run_in_background(Probes(scenario.cluster.get_api()).send_probes):
        return scenario.run_load()


def run_beside_consumer(scenario: Scenario) -> Result:
    cluster, probes = scenario.cluster, Probes(scenario.cluster.get_api())
    cursor_prefix = scenario.directory / f"cursor-{scenario.run_count}"
    with contextlib.ExitStack() as stack:
        for flags in list_partition_flags(scenario, cursor_prefix):
            cluster.run_command("changes", "--start", "now", *flags)
            consumer = stack.enter_context(start_consumer(cluster, "--follow", *flags))
            threading.Thread(target=probes.read_feed, args=[consumer], daemon=True).start()
        result = run_probed_load(scenario, probes)
    return result


def count_changes(cluster: Cluster, flags: Sequence[str]) -> int:
    with start_consumer(cluster, *flags) as consumer:
        return int(subprocess.check_output(["wc", "-l"], stdin=consumer.stdout))


def run_beside_catch_up(scenario: Scenario) -> Result:
    cursor_prefix = scenario.directory / f"cursor-{scenario.run_count}"
    flag_lists = list_partition_flags(scenario, cursor_prefix)
    details: Result = {}

    def read_feed() -> None:
        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(len(flag_lists)) as executor:
            change_count = sum(executor.map(partial(count_changes, scenario.cluster), flag_lists))
        rate = change_count / (time.monotonic() - start_time)
        live_rate = STANDARD_EVENTS_PER_SECOND * scenario.arguments.shards
        details.update(changes=change_count, multiple_of_live_rate=round(rate / live_rate, 1))

    return scenario.run_load([Step(0, "catch up", read_feed)]) | {"catch_up": details}


def compute_export_digest(cluster: Cluster) -> bytes:
    command = [str(BINARY_PATH), "export", "--consistency=strong", "--endpoint", join_urls(cluster)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        digest = hashlib.file_digest(process.stdout, "sha256").digest()  # type: ignore[arg-type]
    assert process.returncode == 0, f"export exited with {process.returncode}"
    return digest


class Mirrors:
    """One process for each partition."""

    def __init__(self, scenario: Scenario, target: Cluster) -> None:
        endpoints = "--source", join_urls(scenario.cluster), "--endpoint", join_urls(target)
        self.directory, self.stack = target.directory, contextlib.ExitStack()
        self.commands = [
            ["mirror", *endpoints, *flags]
            for flags in list_partition_flags(scenario, target.directory / "cursor")
        ]

    def restart_processes(self, *flags: str) -> list[BackgroundCommand]:
        self.stack.close()
        return [
            self.stack.enter_context(start_waybill(self.directory / str(index), *command, *flags))
            for index, command in enumerate(self.commands)
        ]

    def copy_remaining_changes(self) -> None:
        for command in self.restart_processes("--once"):
            command.process.wait()
            command.wait_for_exit()


def restart_writer_and_appender(cluster: Cluster) -> None:
    status = cluster.get_status()
    names = [row["name"] for row in status["coordinators"] if row["active"]]
    # The probes go to the first node.
    names += [row["writer"] for row in status["shards"] if row["writer"] != "node-0"][-1:]
    cluster.kill_processes(*names)
    time.sleep(FAULT_SECONDS)
    cluster.start_processes(*names)


def run_beside_mirror(scenario: Scenario, has_faults: bool = False) -> Result:
    source = scenario.cluster
    with reserve_cluster(scenario.directory / f"mirror-{scenario.run_count}") as target:
        target.bring_up("--shards", scenario.arguments.shards)
        mirrors, probes = Mirrors(scenario, target), Probes(source.get_api())
        faults: dict[str, Callable[[], object]] = {
            "kill in the source": partial(restart_writer_and_appender, source),
            "kill in the target": partial(restart_writer_and_appender, target),
            "kill the mirror": mirrors.restart_processes,
        }
        steps = [Step(3 * index + 1, *fault) for index, fault in enumerate(faults.items())]
        with mirrors.stack:
            start_time = time.monotonic()
            mirrors.copy_remaining_changes()
            copy_seconds = time.monotonic() - start_time
            copy_rate = round(target.get_api().count_events() / copy_seconds)
            mirrors.restart_processes()
            with run_in_background(partial(probes.poll_mirror, target.get_api())):
                result = run_probed_load(scenario, probes, steps if has_faults else [])
            mirrors.copy_remaining_changes()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            is_equal = len({*executor.map(compute_export_digest, [source, target])}) == 1
    scenario.is_successful &= is_equal
    return result | {"copied_events_per_second": copy_rate, "has_equal_exports": is_equal}


def run_scenario() -> None:
    runs: dict[str, Callable[[Scenario], Result]] = {
        "alone": run_alone,
        "consumer": run_beside_consumer,
        "catch-up": run_beside_catch_up,
        "mirror": run_beside_mirror,
        "mirror-faults": partial(run_beside_mirror, has_faults=True),
    }
    parser = create_parser(__doc__, duration_seconds=20, preload_seconds=0)
    default_runs = ["alone", "consumer", "catch-up", *["alone", "consumer"] * 2]
    default_runs += ["mirror", "mirror-faults"]
    parser.add_argument("--runs", nargs="+", choices=runs, default=default_runs, help="in order")
    parser.add_argument("--partitions", type=int, default=1, help="consumers or mirrors")
    parser.set_defaults(verify=False)
    arguments, summary_lines = parser.parse_args(), []
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        for name in arguments.runs:
            result = runs[name](scenario)
            arguments.preload_seconds = 0
            title = " ".join(
                [name, *(f"{key}={result[key]}" for key in DETAIL_KEYS if key in result)]
            )
            scenario.report_result(title, result)
            summary_lines.append(format_result(title, result))
        print("", *summary_lines, sep="\n")


if __name__ == "__main__":
    run_scenario()
