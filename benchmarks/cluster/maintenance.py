#!/usr/bin/env python3
"""Replaces, drains, splits, merges, heals and verifies in a large cluster, under load.

Each phase is a load run of its own, so that its latencies compare with the steady phase's.
"""

from pathlib import Path

from harness.operations import add_node_beside, run_operation
from phase_runner import PhaseRunner
from repair import damage_writer
from scenario import create_parser, open_scenario

# Covers every shard's tier merge, which the other phases meet too, and a whole verification.
LONG_PHASE_SECONDS = 60


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=48, duration_seconds=15, preload_seconds=5)
    with open_scenario(parser.parse_args()) as scenario:
        scenario.start_cluster()
        cluster = scenario.cluster
        runner = PhaseRunner(scenario)
        runner.run_phase("steady", duration_seconds=LONG_PHASE_SECONDS)

        def list_shard_ids() -> list[int]:
            return [shard["id"] for shard in cluster.get_status()["shards"]]

        def split_and_merge() -> None:
            run_operation(cluster, "shard", "split", list_shard_ids()[0])
            run_operation(cluster, "shard", "merge", *list_shard_ids()[:2])

        def heal_and_verify() -> None:
            damage_writer(cluster, Path.unlink)
            cluster.run_command("verify")

        replaced_name, drained_name = cluster.list_replica_nodes(1)[:2]
        new_name = add_node_beside(cluster, replaced_name)
        add_node_beside(cluster, drained_name)

        def replace_and_drain() -> None:
            run_operation(cluster, "node", "replace", replaced_name, new_name)
            run_operation(cluster, "node", "drain", drained_name)

        runner.run_phase("heal, verify", heal_and_verify, LONG_PHASE_SECONDS)
        runner.run_phase("replace, drain", replace_and_drain)
        runner.forget_nodes([replaced_name, drained_name])
        runner.run_phase("split, merge", split_and_merge)
        runner.print_table()


if __name__ == "__main__":
    run_scenario()
