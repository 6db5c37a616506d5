#!/usr/bin/env python3
"""Runs the standard load alone, beside a feed consumer, and beside a mirror, in turns.

Beside the last two, one event is retracted for each 1,000 of the load. The lag is the time from the
acknowledgement of a probe event to its line from `waybill changes --follow`, or to a strong read of
the mirror that has it. Afterwards a new consumer reads the feed from its start.
"""

import contextlib
import hashlib
import itertools
import re
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial

from harness.api import Api
from harness.cluster import Cluster, reserve_cluster
from harness.commands import BINARY_PATH, start_waybill
from harness.erasure import retract_events
from harness.events import make_batch, make_event
from harness.waiting import wait_until
from scenario import (
    STANDARD_EVENTS_PER_SECOND,
    Result,
    Scenario,
    create_parser,
    open_scenario,
    run_in_background,
)

PROBE_INTERVAL_SECONDS = 0.02
RETRACTION_INTERVAL_SECONDS = 0.1
PROBE_PATTERN = re.compile(rb'"shipment_id":"(probe-\d+)"')
PROBE_NUMBERS = itertools.count()


def join_urls(cluster: Cluster) -> str:
    return ",".join(node["http_url"] for node in cluster.list_processes("node").values())


@contextlib.contextmanager
def start_consumer(cluster: Cluster, *flags: str) -> Iterator[subprocess.Popen[bytes]]:
    command = [str(BINARY_PATH), "changes", "--endpoint", join_urls(cluster), *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def read_chunks(process: subprocess.Popen[bytes]) -> Iterator[bytes]:
    """Yield whole lines."""
    assert process.stdout is not None
    while chunk := process.stdout.read1(1 << 20):  # type: ignore[attr-defined]
        yield chunk if chunk.endswith(b"\n") else chunk + process.stdout.readline()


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
        for chunk in read_chunks(consumer):
            for name in PROBE_PATTERN.findall(chunk):
                self.arrival_times[name.decode()] = time.monotonic()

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


def run_probed_load(scenario: Scenario, probes: Probes) -> Result:
    events_per_second = STANDARD_EVENTS_PER_SECOND * scenario.arguments.shards
    event_count = max(1, round(events_per_second * RETRACTION_INTERVAL_SECONDS / 1000))
    with (
        run_in_background(probes.send_probes),
        run_in_background(partial(send_retractions, probes.api, event_count)),
    ):
        result = scenario.run_load()
    wait_until(lambda: not probes.list_pending_ids(), "the last probes")
    return result | {"lag": probes.summarize_lag()}


def run_beside_consumer(scenario: Scenario) -> Result:
    probes = Probes(scenario.cluster.get_api())
    cursor_flags = "--cursor-file", str(scenario.directory / f"cursor-{scenario.run_count}")
    scenario.cluster.run_command("changes", "--start", "now", *cursor_flags)
    with start_consumer(scenario.cluster, "--follow", *cursor_flags) as consumer:
        threading.Thread(target=probes.read_feed, args=[consumer], daemon=True).start()
        return run_probed_load(scenario, probes)


def compute_export_digest(cluster: Cluster) -> str:
    response = cluster.get_api().get_response("/v1/export", consistency="strong")
    return hashlib.sha256(response.body).hexdigest()


def run_beside_mirror(scenario: Scenario) -> Result:
    directory = scenario.directory / f"mirror-{scenario.run_count}"
    with reserve_cluster(directory) as target:
        target.bring_up("--shards", scenario.arguments.shards)
        command = ["mirror", "--source", join_urls(scenario.cluster)]
        command += ["--endpoint", join_urls(target), "--cursor-file", str(directory / "cursor")]
        start_time = time.monotonic()
        with start_waybill(directory / "copy", *command, "--once") as mirror:
            mirror.wait_for_exit()
        copy_rate = round(target.get_api().count_events() / (time.monotonic() - start_time))
        probes = Probes(scenario.cluster.get_api())
        with (
            start_waybill(directory / "mirror", *command),
            run_in_background(partial(probes.poll_mirror, target.get_api())),
        ):
            result = run_probed_load(scenario, probes)
            source_digest = compute_export_digest(scenario.cluster)
            wait_until(lambda: compute_export_digest(target) == source_digest, "equal exports")
    return result | {"copied_events_per_second": copy_rate}


def measure_catch_up(cluster: Cluster) -> str:
    start_time = time.monotonic()
    with start_consumer(cluster) as consumer:
        change_count = sum(chunk.count(b"\n") for chunk in read_chunks(consumer))
    return f"{change_count} changes, {change_count / (time.monotonic() - start_time):.0f} a second"


def run_scenario() -> None:
    runs: dict[str, Callable[[Scenario], Result]] = {
        "alone": Scenario.run_load,
        "consumer": run_beside_consumer,
        "mirror": run_beside_mirror,
    }
    parser = create_parser(__doc__, duration_seconds=20, preload_seconds=0)
    parser.add_argument("--runs", nargs="+", choices=runs, default=[*runs] * 3, help="in order")
    parser.set_defaults(verify=False)
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        for name in arguments.runs:
            result = runs[name](scenario)
            details = {
                key: result[key] for key in result.keys() & {"lag", "copied_events_per_second"}
            }
            scenario.report_result(f"{name} {details}", result)
        print(f"from the oldest change: {measure_catch_up(scenario.cluster)}")


if __name__ == "__main__":
    run_scenario()
