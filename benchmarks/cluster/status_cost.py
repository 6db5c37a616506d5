#!/usr/bin/env python3
"""Measures what the operator page's request costs the coordinator and the node that serves it.

The cluster is otherwise idle. Each round measures the CPU time without and then with requests.
"""

import concurrent.futures
import json
import statistics
import time
from pathlib import Path

from harness.api import Api
from scenario import create_parser, open_scenario

ROUND_COUNT = 3
CLIENT_COUNT = 8
# What the page asks for after its first request.
HISTORY_SECONDS = 12


def read_cpu_ms(pattern: str) -> float:
    """pattern selects threads, as a path below /proc."""
    paths = Path("/proc").glob(f"{pattern}/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e6


def send_requests(api: Api, end_time: float) -> list[float]:
    """Return the latency of each request in milliseconds."""
    latencies_ms = []
    while (start_time := time.monotonic()) < end_time:
        assert api.get_response("/v1/cluster", history=HISTORY_SECONDS).status_code == 200
        latencies_ms.append(1000 * (time.monotonic() - start_time))
    return latencies_ms


def measure_round(api: Api, threads: dict[str, str], duration_seconds: float) -> dict[str, float]:
    initial_cpu_ms = {role: read_cpu_ms(pattern) for role, pattern in threads.items()}
    time.sleep(duration_seconds)
    middle_cpu_ms = {role: read_cpu_ms(pattern) for role, pattern in threads.items()}
    end_times = [time.monotonic() + duration_seconds] * CLIENT_COUNT
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(lambda end_time: send_requests(api, end_time), end_times)
        latencies_ms = [latency for result in results for latency in result]
    figures = {"requests": len(latencies_ms), "median_ms": statistics.median(latencies_ms)}
    for role, pattern in threads.items():
        idle_cpu_ms = middle_cpu_ms[role] - initial_cpu_ms[role]
        added_cpu_ms = read_cpu_ms(pattern) - middle_cpu_ms[role] - idle_cpu_ms
        figures[f"{role}_cpu_ms_per_request"] = added_cpu_ms / len(latencies_ms)
    return {name: round(value, 2) for name, value in figures.items()}


def run_scenario() -> None:
    arguments = create_parser(__doc__, shard_count=48, duration_seconds=10).parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        cluster = scenario.cluster
        [appender] = [entry for entry in cluster.get_status()["coordinators"] if entry["active"]]
        pids = cluster.get_pids()
        threads = {
            "coordinator": f"{pids[appender['name']]}/task/*",
            "node": f"{pids['node-0']}/task/*",
            "node_event_loop": f"{pids['node-0']}/task/{pids['node-0']}",
        }
        api = cluster.get_api("node-0")
        for _ in range(ROUND_COUNT):
            figures = measure_round(api, threads, arguments.duration)
            figures["bytes"] = len(api.get_response("/v1/cluster", history=HISTORY_SECONDS).body)
            print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    run_scenario()
