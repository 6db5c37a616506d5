#!/usr/bin/env python3
"""Compares the ack and lookup p99 of the standard load with and without dashboard queries.

Quiet and busy periods alternate within one run, so that both see the same growth of the data. In a
busy period, each dashboard sends its queries one after another, and then waits for its refresh.
"""

import contextlib
import datetime
import json
import random
import statistics
import threading
import time
from functools import partial
from typing import Any

from harness.api import Api
from scenario import Result, Step, create_parser, open_scenario, run_in_background

PERIOD_SECONDS = 10
JSON_HEADERS = {"Content-Type": "application/json"}


def build_queries(window_seconds: float) -> dict[str, Any]:
    start_time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=window_seconds)
    customer = {"customer_id": f"C{random.randrange(20_000):05}"}
    queries: dict[str, Any] = {
        "by status and hour": {
            "group_by": ["status", "hour"],
            "aggregates": ["count", "avg:weight_kg"],
        },
        "count by minute": {"group_by": ["minute"]},
        "count of one customer": {"where": customer, "aggregates": ["count"]},
        "newest deliveries": {"where": {"status": "delivered"}, "order": "desc", "limit": 100},
    }
    return {name: query | {"from": start_time.isoformat()} for name, query in queries.items()}


class Dashboards:
    def __init__(self, apis: list[Api], window_seconds: float, refresh_seconds: float) -> None:
        self.apis = apis
        self.window_seconds = window_seconds
        self.refresh_seconds = refresh_seconds
        self.latencies_ms: dict[str, list[float]] = {name: [] for name in build_queries(0)}
        self.error_messages: list[str] = []
        self.threads = contextlib.ExitStack()

    def run_dashboard(self, stop_event: threading.Event) -> None:
        refresh_time = time.monotonic() + random.uniform(0, self.refresh_seconds)
        while not stop_event.wait(refresh_time - time.monotonic()):
            refresh_time = time.monotonic() + self.refresh_seconds
            for name, query in build_queries(self.window_seconds).items():
                start_time = time.monotonic()
                api = random.choice(self.apis)
                response = api.send_request("POST", "/v1/query", json.dumps(query), JSON_HEADERS)
                if response.status_code == 200:
                    self.latencies_ms[name].append(1000 * (time.monotonic() - start_time))
                else:
                    self.error_messages.append(response.body.decode())

    def start_threads(self, dashboard_count: int) -> None:
        for _ in range(dashboard_count):
            self.threads.enter_context(run_in_background(self.run_dashboard))


def compare_periods(timeline: list[Result], kind: str) -> dict[str, float]:
    """Return the median and the mean of the one-second p99, without each period's first second."""
    summary = {}
    for parity, name in enumerate(["quiet", "busy"]):
        values = [
            row[kind]
            for row in timeline
            if (row["second"] - 1) // PERIOD_SECONDS % 2 == parity
            and (row["second"] - 1) % PERIOD_SECONDS > 0
        ]
        summary[f"{name}_median_ms"] = round(statistics.median(values), 2)
        summary[f"{name}_mean_ms"] = round(statistics.mean(values), 2)
    summary["ratio_of_means"] = round(summary["busy_mean_ms"] / summary["quiet_mean_ms"], 2)
    return summary


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=48, duration_seconds=90, preload_seconds=15)
    add_flag = parser.add_argument
    add_flag("--dashboards", type=int, default=4, help="concurrent dashboards")
    add_flag("--refresh-seconds", type=float, default=5, help="0 queries without a pause")
    add_flag("--window-seconds", type=float, default=900, help="how far the queries look back")
    parser.set_defaults(verify=False)
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        apis = [Api(node["http_url"]) for node in scenario.cluster.list_processes("node").values()]
        dashboards = Dashboards(apis, arguments.window_seconds, arguments.refresh_seconds)
        start_dashboards = partial(dashboards.start_threads, arguments.dashboards)
        steps = []
        for start in range(PERIOD_SECONDS, arguments.duration - PERIOD_SECONDS, 2 * PERIOD_SECONDS):
            steps += [
                Step(start, "start the dashboards", start_dashboards),
                Step(start + PERIOD_SECONDS, "stop the dashboards", dashboards.threads.close),
            ]
        with dashboards.threads:
            result = scenario.run_load(steps)
        scenario.report_result(
            "dashboard queries",
            result,
            ack_p99=compare_periods(result["timeline"], "ack"),
            lookup_p99=compare_periods(result["timeline"], "lookup"),
            query_count=sum(map(len, dashboards.latencies_ms.values())),
            median_query_ms={
                name: round(statistics.median(values))
                for name, values in dashboards.latencies_ms.items()
                if values
            },
            query_error_count=len(dashboards.error_messages),
            query_error_samples=dashboards.error_messages[:3],
        )


if __name__ == "__main__":
    run_scenario()
