#!/usr/bin/env python3
"""Makes the cluster share a few CPUs with busy loops, and reports the events of each second.

The load driver keeps the CPUs that this script was started on.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from harness.cluster import Cluster
from scenario import Step, create_parser, open_scenario

START_SECONDS = 2
KILL_SECONDS = 6
RECOVERY_SECONDS = 6


def confine_cluster(cluster: Cluster, cpus: list[int]) -> None:
    for pid in cluster.get_pids().values():
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus)


def start_busy_loops(count: int, cpus: list[int], stack: contextlib.ExitStack) -> None:
    """Start count busy loops, which run until stack is closed."""
    for _ in range(count):
        # Linux divides CPU time equally between sessions, and each server has its own.
        process = stack.enter_context(
            subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
        )
        stack.callback(process.kill)
        os.sched_setaffinity(process.pid, cpus)


def list_appender_rack(cluster: Cluster) -> list[str]:
    [appender] = [row["name"] for row in cluster.get_status()["coordinators"] if row["active"]]
    processes = cluster.list_processes()
    rack = processes[appender]["rack"]
    return [name for name, process in processes.items() if process["rack"] == rack]


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=8, duration_seconds=30, preload_seconds=0)
    parser.add_argument("--cpus", type=int, nargs="+", default=[0, 1, 2], help="of the cluster")
    parser.add_argument("--busy-loops", type=int, default=20, help="on the same CPUs")
    parser.add_argument("--kill-rack", action="store_true", help="the appender's, meanwhile")
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario, contextlib.ExitStack() as busy_loops:
        scenario.start_cluster()
        cluster = scenario.cluster
        confine_cluster(cluster, arguments.cpus)
        killed_names = list_appender_rack(cluster) if arguments.kill_rack else []
        killed_pids = [pid for name, pid in cluster.get_pids().items() if name in killed_names]

        def kill_rack() -> None:
            for pid in killed_pids:
                os.kill(pid, signal.SIGKILL)

        end_seconds = arguments.duration - RECOVERY_SECONDS
        steps = [
            Step(
                START_SECONDS,
                "start the busy loops",
                lambda: start_busy_loops(arguments.busy_loops, arguments.cpus, busy_loops),
            ),
            Step(KILL_SECONDS, f"kill {len(killed_pids)} processes", kill_rack),
            Step(end_seconds, "stop the busy loops", busy_loops.close),
        ]
        result = scenario.run_load(steps, excluded_nodes=killed_names)
        event_counts = [row["events"] for row in result["timeline"]]
        scenario.report_result("CPU starvation", result, events_in_each_second=event_counts)


if __name__ == "__main__":
    run_scenario()
