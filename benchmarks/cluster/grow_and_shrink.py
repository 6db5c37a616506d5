#!/usr/bin/env python3
"""Adds half as many nodes again, removes them, merges the shards back and replaces every node.

Each phase is a load run of its own, so that its latencies compare with the steady phase's. The load
is the standard one of the initial shards throughout, and goes to every node.
"""

from harness.operations import add_node, add_node_beside, run_operation
from harness.scaling import (
    drain_nodes,
    list_boundaries,
    merge_shards_to_boundaries,
    replace_nodes,
)
from phase_runner import PhaseRunner
from scenario import create_parser, open_scenario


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
