#!/usr/bin/env python3
"""Restarts as many nodes as there are shards, each with many parts, at once and under load.

Each case has a load run of its own: `steady` restarts nothing, `rack` one rack, `coordinators` that
rack and all coordinators, and `two-replicas` a set with two replicas of a quarter of the shards.
The driver sends nothing to the restarted nodes, so each retry is a refusal by a running one.
It needs waybill_part_generator beside the binary, and 8 KiB of disk for each part of a shard.
"""

import concurrent.futures
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import rack_restart
from resource_usage import evict_file_pages
from scenario import Result, Scenario, Step, create_parser, open_scenario, print_progress

CASES = ("steady", "rack", "coordinators", "two-replicas")
WARM_UP_SECONDS = 10
KILL_SECONDS = 4
INDEX_CLUSTER_VERSION = 4
EVICTION_PROCESS_COUNT = 4


class RackRestart:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.arguments = scenario.arguments
        self.cluster = scenario.cluster
        print_progress(f"generating {self.arguments.parts} parts for each replica")
        self.data = rack_restart.generate_parts(self.cluster, self.arguments.parts)
        if self.cluster.get_status()["cluster_version"] >= INDEX_CLUSTER_VERSION:
            rack_restart.wait_for_index(self.cluster)
        os.sync()  # Dirty pages cannot be evicted.
        self.acknowledged_event_count = 0
        self.measurements: dict[str, object] = {}

    def evict_caches(self, node_names: Sequence[str]) -> None:
        if self.arguments.drop_caches:
            Path("/proc/sys/vm/drop_caches").write_text("3")
            return
        nodes = self.cluster.list_processes("node")
        with concurrent.futures.ProcessPoolExecutor(EVICTION_PROCESS_COUNT) as executor:
            directories = [Path(nodes[name]["data_dir"]) for name in node_names]
            list(executor.map(evict_file_pages, directories))

    def restart_processes(self, node_names: Sequence[str], other_names: Sequence[str]) -> None:
        self.cluster.kill_processes(*other_names)
        seconds = rack_restart.start_until_ready(self.cluster, node_names, other_names)
        self.measurements["ready_seconds"] = round(seconds, 2)

    def run_restart(self, double_count: int, other_names: Sequence[str]) -> Result:
        """Restart other_names and the nodes, which include two replicas of double_count shards."""
        cluster = self.cluster
        names = rack_restart.select_nodes(cluster, double_count)
        api = cluster.get_api(rack_restart.list_replicas_by_rack(cluster)[0][-1])
        refused_events: list[dict[str, Any]] = []

        def check_shards() -> None:
            refused_events.extend(rack_restart.probe_shards(api, self.data, double_count))

        start_seconds = KILL_SECONDS + self.arguments.down_seconds
        steps = [
            Step(KILL_SECONDS, f"kill {len(names)} nodes", lambda: cluster.kill_processes(*names)),
            Step(KILL_SECONDS + 1, "write to each shard", check_shards),
            Step(KILL_SECONDS + 1, "evict the page cache", lambda: self.evict_caches(names)),
            Step(start_seconds, "restart", lambda: self.restart_processes(names, other_names)),
        ]
        if self.arguments.drop_caches:
            # Freeing millions of inodes can take a minute, so the load starts afterwards.
            while len(steps) > 1:
                steps.pop(0).action()
        result = self.scenario.run_load(steps, names, [f"--timeout={self.arguments.duration}"])
        for event in refused_events:
            api.save_events([event])
        return result

    def run_case(self, case: str) -> None:
        self.measurements = {"parts": self.arguments.parts}
        if case == "steady":
            result = self.scenario.run_load()
        else:
            result = self.run_restart(
                max(1, self.arguments.shards // 4) if case == "two-replicas" else 0,
                list(self.cluster.list_processes("coordinator")) if case == "coordinators" else [],
            )
        self.acknowledged_event_count += result["acknowledged_events"]
        self.scenario.report_result(case, result, **self.measurements)

    def warm_up_caches(self) -> None:
        """Every node has just started, so this load finds no index or filter in a node's memory."""
        result = self.scenario.run_load(duration_seconds=WARM_UP_SECONDS)
        self.acknowledged_event_count += result["acknowledged_events"]
        self.scenario.report_result("warm-up", result, parts=self.arguments.parts)

    def report_request_count(self) -> None:
        names = rack_restart.select_nodes(self.cluster)
        for needs_snapshot in (False, True):
            request_count, heartbeat_count = rack_restart.count_restart_requests(
                self.cluster, names, needs_snapshot
            )
            print(
                f"idle restart {'without' if needs_snapshot else 'with'} journals, "
                f"{self.arguments.parts} parts: at most {request_count} coordinator requests from "
                f"a node, in the time of {heartbeat_count} heartbeats",
                flush=True,
            )


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=40, duration_seconds=30, preload_seconds=0)
    add_flag = parser.add_argument
    add_flag("--parts", type=int, default=20_000, help="generated parts of each replica")
    add_flag("--cases", nargs="+", choices=CASES, default=CASES)
    add_flag("--down-seconds", type=float, default=5, help="least time from the kill to the start")
    add_flag(
        "--drop-caches",
        action="store_true",
        help="as root, drop the whole machine's page, inode and directory caches, instead of only "
        "the file contents of the restarted nodes; the kill then precedes the load",
    )
    # An export takes a request for each of 8,000 hash slices. The final count covers every run.
    parser.set_defaults(verify=False)
    arguments = parser.parse_args()
    if arguments.shards < 2:
        parser.error("--shards must be at least 2")
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        restart = RackRestart(scenario)
        restart.report_request_count()
        restart.warm_up_caches()
        for case in arguments.cases:
            restart.run_case(case)
        print_progress("checking the generated rows on every replica")
        rack_restart.check_data(scenario.cluster, restart.data, restart.acknowledged_event_count)


if __name__ == "__main__":
    run_scenario()
