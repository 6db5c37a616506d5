#!/usr/bin/env python3
"""Adds half as many nodes again, removes them, merges the shards back and replaces every node.

Each phase is a load run of its own, so that its latencies compare with the steady phase's. The load
is the standard one of the initial shards throughout, and goes to every node.
"""

from collections.abc import Callable, Collection

from harness.operations import add_node, add_node_beside, assert_settled, forget_node, run_operation
from harness.scaling import (
    count_quarantine_entries,
    drain_nodes,
    list_boundaries,
    measure_load_deviations,
    merge_shards_to_boundaries,
    replace_nodes,
)
from scenario import Result, Scenario, Step, create_parser, open_scenario

START_SECONDS = 2


class PhaseRunner:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.cluster = scenario.cluster
        self.results: dict[str, Result] = {}

    def run_phase(self, name: str, action: Callable[[], object] | None = None) -> None:
        cluster = self.cluster
        steps = [Step(START_SECONDS, name, action)] if action else []
        result = self.results[name] = self.scenario.run_load(steps, cluster.forgotten_node_names)
        self.scenario.arguments.preload_seconds = 0  # Only the first phase preloads.
        assert_settled(cluster)
        self.scenario.report_result(
            name,
            result,
            operation_seconds=sum(step["duration_seconds"] for step in result["steps"]),
            final_shard_count=len(list_boundaries(cluster)),
            load_deviations=measure_load_deviations(cluster),
            quarantined_parts=count_quarantine_entries(cluster),
        )

    def forget_nodes(self, node_names: Collection[str]) -> None:
        for name in node_names:
            forget_node(self.cluster, name)

    def print_table(self) -> None:
        keys = ("p99_ms", "worst_10s_p99_ms", "longest_wait_ms")
        for kind in ("writes", "lookups"):
            print(f"\n{kind:<12}", *(f"{key:>17}" for key in keys), f"{'worst_10s / steady':>19}")
            steady_p99 = self.results["steady"][kind]["worst_10s_p99_ms"]
            for name, result in self.results.items():
                ratio = result[kind]["worst_10s_p99_ms"] / steady_p99
                print(
                    f"{name:<12}", *(f"{result[kind][key]:17.1f}" for key in keys), f"{ratio:19.2f}"
                )


def run_scenario() -> None:
    arguments = create_parser(__doc__, duration_seconds=25, preload_seconds=15).parse_args()
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        cluster = scenario.cluster
        boundaries = list_boundaries(cluster)
        initial_names = list(cluster.list_processes("node"))
        runner = PhaseRunner(scenario)
        runner.run_phase("steady")

        # The same number in each of the three racks.
        added_names = [add_node(cluster) for _ in range(3 * max(1, arguments.shards // 2))]
        runner.run_phase("grow", lambda: run_operation(cluster, "rebalance"))
        runner.run_phase("shrink", lambda: drain_nodes(cluster, added_names))
        runner.forget_nodes(added_names)
        runner.run_phase("merge", lambda: merge_shards_to_boundaries(cluster, boundaries))

        new_names_by_old = {name: add_node_beside(cluster, name) for name in initial_names}
        runner.run_phase("replace", lambda: replace_nodes(cluster, new_names_by_old))
        runner.forget_nodes(initial_names)
        runner.print_table()


if __name__ == "__main__":
    run_scenario()
