#!/usr/bin/env python3
"""Measures the size and duration of scrapes, and the latency of a load with and without them."""

import functools
import http.client
import statistics
import time
from collections import defaultdict

from scenario import Scenario, Step, create_parser, format_table_row, open_scenario, print_table


class Scraper:
    """Requests each target once per interval, spread evenly, on kept-alive connections."""

    def __init__(self, scenario: Scenario) -> None:
        targets = scenario.cluster.get_api().get_response("/metrics/targets").parse_json()
        self.targets = [
            (http.client.HTTPConnection(entry["targets"][0]), entry["labels"]["__metrics_path__"])
            for entry in targets
        ]
        self.durations_ms: dict[str, list[float]] = defaultdict(list)
        self.bodies: dict[str, bytes] = {}

    def scrape_targets(self, interval_seconds: float, duration_seconds: float) -> None:
        spacing_seconds = interval_seconds / len(self.targets)
        start_time = time.monotonic()
        for index in range(int(duration_seconds / spacing_seconds)):
            time.sleep(max(0, start_time + index * spacing_seconds - time.monotonic()))
            connection, path = self.targets[index % len(self.targets)]
            request_time = time.monotonic()
            connection.request("GET", path)
            response = connection.getresponse()
            self.bodies[path] = response.read()
            if response.status != http.client.OK:
                raise RuntimeError(f"GET {path} returned {response.status}")
            self.durations_ms[path].append(1000 * (time.monotonic() - request_time))

    def print_summary(self) -> None:
        rows = []
        for path, durations in self.durations_ms.items():
            body = self.bodies[path]
            series_count = sum(not line.startswith(b"#") for line in body.splitlines())
            timings = (f"{value:.1f}" for value in (statistics.median(durations), max(durations)))
            rows.append(format_table_row([path, series_count, len(body), *timings]))
        print_table(["path", "series", "bytes", "median ms", "longest ms"], rows)


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=48, duration_seconds=30, preload_seconds=10)
    parser.add_argument("--interval", type=float, default=15, help="seconds between scrapes")
    parser.add_argument("--rounds", type=int, default=1, help="pairs of runs")
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        for _ in range(arguments.rounds):
            scenario.report_result("without scrapes", scenario.run_load())
            scraper = Scraper(scenario)
            scrape = functools.partial(
                scraper.scrape_targets, arguments.interval, arguments.duration - 2
            )
            scenario.report_result("with scrapes", scenario.run_load([Step(0, "scrape", scrape)]))
            scraper.print_summary()


if __name__ == "__main__":
    run_scenario()
