#!/usr/bin/env python3
"""Compares the p99 of lookups and of late writes with many parts in each replica and with few.

Both clusters stay up, and take the standard load in turns. A batch of 1,000 has about 20 late
events, which must be checked against the generated days. It needs waybill_part_generator beside the
binary, and 8 KiB of disk for each part of a shard.
"""

import argparse
import contextlib
import statistics

from harness import rack_restart
from scenario import Result, Scenario, create_parser, open_scenario, print_progress


class GeneratedCluster:
    def __init__(self, scenario: Scenario, part_count: int) -> None:
        self.scenario = scenario
        self.part_count = part_count
        scenario.start_cluster()
        print_progress(f"generating {part_count} parts for each replica")
        self.data = rack_restart.generate_parts(scenario.cluster, part_count)
        self.acknowledged_event_count = 0
        self.results: list[Result] = []

    def run_load(self, name: str, duration_seconds: int) -> Result:
        late_flag = f"--late-percent={self.scenario.arguments.late_percent}"
        result = self.scenario.run_load(bench_flags=[late_flag], duration_seconds=duration_seconds)
        self.acknowledged_event_count += result["acknowledged_events"]
        self.scenario.report_result(name, result, parts=self.part_count)
        return result


def print_ratios(few: GeneratedCluster, many: GeneratedCluster) -> None:
    for kind in ("lookups", "writes"):
        medians = []
        for cluster in (few, many):
            values = [result[kind]["p99_ms"] for result in cluster.results]
            medians.append(statistics.median(values))
            texts = ", ".join(f"{value:.2f}" for value in values)
            print(f"{kind}, {cluster.part_count} parts: p99 {texts} ms")
        print(f"{kind}: the ratio of the medians is {medians[1] / medians[0]:.2f}")


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, shard_count=2, duration_seconds=120, preload_seconds=0)
    add_flag = parser.add_argument
    add_flag("--parts", type=int, nargs=2, default=[200, 20_000], help="few and many")
    add_flag("--runs", type=int, default=3, help="of each cluster")
    add_flag("--warm-up-seconds", type=int, default=10, help="of load that loads the indexes")
    add_flag("--late-percent", type=int, default=2, help="of the events")
    # An export takes a request for each hash slice. The final count covers every run.
    parser.set_defaults(verify=False)
    return parser.parse_args()


def run_scenario() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as stack:
        clusters = [
            GeneratedCluster(stack.enter_context(open_scenario(arguments)), part_count)
            for part_count in arguments.parts
        ]
        for cluster in clusters:
            cluster.run_load("warm-up", arguments.warm_up_seconds)
        for _ in range(arguments.runs):
            for cluster in clusters:
                cluster.results.append(cluster.run_load("steady", arguments.duration))
        for cluster in clusters:
            rack_restart.check_data(
                cluster.scenario.cluster, cluster.data, cluster.acknowledged_event_count
            )
        print_ratios(*clusters)


if __name__ == "__main__":
    run_scenario()
