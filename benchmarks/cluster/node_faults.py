#!/usr/bin/env python3
"""Kills, then pauses, each replica of a shard in turn and a whole rack, under load.

The driver sends nothing to these nodes, so no client waits for its own timeout on a paused one.
"""

import signal
from collections.abc import Callable
from functools import partial

from harness.cluster import Cluster
from scenario import Step, create_parser, open_scenario

RACK = "rack-0"


def plan_steps(cluster: Cluster, targets: dict[str, list[str]], duration: float) -> list[Step]:
    """Divide duration into equal intervals: a fault, its end after a third, then the catch-up."""
    faults: list[tuple[str, Callable[..., None], str, Callable[..., None]]] = [
        ("kill", cluster.kill_processes, "restart", cluster.start_processes),
        (
            "pause",
            partial(cluster.send_signal, signal.SIGSTOP),
            "resume",
            partial(cluster.send_signal, signal.SIGCONT),
        ),
    ]
    interval_seconds = duration / (len(faults) * len(targets) + 1)
    steps = []
    start_seconds = interval_seconds / 2
    for fault_name, inject_fault, recovery_name, end_fault in faults:
        for target_name, nodes in targets.items():
            end_seconds = start_seconds + interval_seconds / 3
            steps += [
                Step(start_seconds, f"{fault_name} {target_name}", partial(inject_fault, *nodes)),
                Step(end_seconds, f"{recovery_name} {target_name}", partial(end_fault, *nodes)),
                Step(end_seconds, "wait until healthy", cluster.wait_until_healthy),
            ]
            start_seconds += interval_seconds
    return steps


def run_scenario() -> None:
    parser = create_parser(__doc__)
    arguments = parser.parse_args()
    if arguments.shards < 2:
        parser.error("--shards must be at least 2, so that some nodes are never paused")
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        cluster = scenario.cluster
        targets = {name: [name] for name in cluster.list_replica_nodes(0)}
        nodes = cluster.list_processes("node")
        targets[RACK] = [name for name, node in nodes.items() if node["rack"] == RACK]
        result = scenario.run_load(
            plan_steps(cluster, targets, arguments.duration),
            excluded_nodes={name for names in targets.values() for name in names},
        )
        scenario.report_result("node faults", result)


if __name__ == "__main__":
    run_scenario()
