"""Runs one load for each phase of a scenario, and compares each with the phase named "steady"."""

from collections.abc import Callable, Collection

from harness.operations import assert_settled, forget_node
from harness.scaling import count_quarantine_entries, list_boundaries, measure_load_deviations
from scenario import Result, Scenario, Step

START_SECONDS = 2


class PhaseRunner:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.cluster = scenario.cluster
        self.results: dict[str, Result] = {}

    def run_phase(
        self,
        name: str,
        action: Callable[[], object] | None = None,
        duration_seconds: int | None = None,
    ) -> None:
        cluster = self.cluster
        steps = [Step(START_SECONDS, name, action)] if action else []
        result = self.results[name] = self.scenario.run_load(
            steps, cluster.forgotten_node_names, duration_seconds=duration_seconds
        )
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
            print(f"\n{kind:<15}", *(f"{key:>17}" for key in keys), f"{'worst_10s / steady':>19}")
            steady_p99 = self.results["steady"][kind]["worst_10s_p99_ms"]
            for name, result in self.results.items():
                ratio = result[kind]["worst_10s_p99_ms"] / steady_p99
                print(
                    f"{name:<15}", *(f"{result[kind][key]:17.1f}" for key in keys), f"{ratio:19.2f}"
                )
