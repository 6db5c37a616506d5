#!/usr/bin/env python3
"""Stops and restarts a shard's writer, then the appending coordinator, repeatedly under load.

The driver sends nothing to the shard's nodes. Signal 0 stops nothing, and gives the noise floor.
"""

import signal
from collections.abc import Callable
from functools import partial

from harness.cluster import Cluster
from harness.waiting import wait_until
from scenario import Step, create_parser, open_scenario

INTERVAL_SECONDS = 6


def find_writer(cluster: Cluster) -> str:
    return str(cluster.get_status()["shards"][0]["writer"])


def find_appender(cluster: Cluster) -> str:
    [name] = [row["name"] for row in cluster.get_status()["coordinators"] if row["active"]]
    return str(name)


def stop_process(cluster: Cluster, find_target: Callable[[Cluster], str], number: int) -> None:
    name = find_target(cluster)
    cluster.send_signal(number, name)
    wait_until(lambda: number == 0 or name not in cluster.get_pids(), f"the exit of {name}")


def count_quarantined_parts(cluster: Cluster) -> int:
    return sum(node["quarantined_parts"] for node in cluster.get_status()["nodes"])


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=2, duration_seconds=60, preload_seconds=5)
    parser.add_argument("--signal", type=int, default=int(signal.SIGTERM), help="signal number")
    arguments = parser.parse_args()
    if arguments.shards < 2:
        parser.error("--shards must be at least 2, so that some nodes are never stopped")
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        cluster = scenario.cluster
        for target, find_target in [("writer", find_writer), ("appender", find_appender)]:
            stop_target = partial(stop_process, cluster, find_target, arguments.signal)
            steps = []
            for start in range(2, arguments.duration - INTERVAL_SECONDS + 1, INTERVAL_SECONDS):
                steps += [
                    Step(start, f"stop the {target}", stop_target),
                    Step(start + INTERVAL_SECONDS / 2, "restart it", cluster.bring_up),
                ]
            result = scenario.run_load(steps, excluded_nodes=cluster.list_replica_nodes(0))
            scenario.report_result(
                f"stop the {target}", result, quarantined_parts=count_quarantined_parts(cluster)
            )


if __name__ == "__main__":
    run_scenario()
