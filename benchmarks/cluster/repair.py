#!/usr/bin/env python3
"""Heals a replica with every part missing, corrupt or merged away, and verifies, under load.

The steady load runs first, for comparison. The parts of a running writer are removed or corrupted.
The driver sends nothing to the damaged shard's nodes, one of which is stopped for a while.
"""

import argparse
import contextlib
import os
import random
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.waiting import wait_until
from scenario import Result, Scenario, Step, create_parser, open_scenario

SHARD_INDEX = 0


def get_writer(cluster: Cluster) -> str:
    return str(cluster.get_status()["shards"][SHARD_INDEX]["writer"])


def flip_random_bit(path: Path) -> None:
    with path.open("r+b") as file:
        offset = random.randrange(os.fstat(file.fileno()).st_size)
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def damage_writer(cluster: Cluster, damage_file: Callable[[Path], None]) -> None:
    """Damage every part file of the writer, and wait until it has replaced all of them unaided."""
    name = get_writer(cluster)
    descriptors = {}
    with contextlib.ExitStack() as stack:
        for path in cluster.get_data_directory(name).glob("parts/*.part"):
            with contextlib.suppress(FileNotFoundError):  # A merge has replaced it.
                # An open file keeps its inode number from being reused.
                descriptors[path] = stack.enter_context(path.open("rb")).fileno()
                damage_file(path)

        def is_replaced(part: Result) -> bool:
            path = Path(part["path"] or "")
            if path not in descriptors:
                return not part["missing"] or part["level"] < 2
            with contextlib.suppress(FileNotFoundError):
                return not os.path.samestat(path.stat(), os.fstat(descriptors[path]))
            return False

        wait_until(
            lambda: all(map(is_replaced, cluster.list_parts(SHARD_INDEX, name))),
            f"new copies on {name}",
        )


def plan_merged_away(cluster: Cluster, duration: float) -> list[Step]:
    """Only parts that a merge takes within the run are gone, so the replica stops while empty."""
    name = cluster.list_replica_nodes(SHARD_INDEX)[0]
    part_ids: set[str] = set()

    def list_part_ids() -> set[str]:
        return {part["id"] for part in cluster.list_parts(SHARD_INDEX)}

    def stop_replica() -> None:
        cluster.run_command("local", "stop", name)
        part_ids.update(list_part_ids())

    def wait_for_merges() -> None:
        wait_until(lambda: part_ids.isdisjoint(list_part_ids()), "merges of every part")

    return [
        Step(2, f"stop {name}", stop_replica),
        Step(2, "wait until its parts are merged away", wait_for_merges),
        Step(duration / 2, f"start {name}", lambda: cluster.start_processes(name)),
        Step(duration / 2, "wait until healthy", cluster.wait_until_healthy),
    ]


def run_cases(scenario: Scenario, arguments: argparse.Namespace) -> None:
    cluster = scenario.cluster
    start_seconds = arguments.duration / 5

    def run_verify() -> None:
        cluster.run_command("verify")

    def run_case(name: str, steps: list[Step]) -> None:
        result = scenario.run_load(steps, cluster.list_replica_nodes(SHARD_INDEX))
        scenario.report_result(
            name,
            result,
            step_seconds=[step["duration_seconds"] for step in result["steps"]],
            shard_mib=cluster.get_status()["shards"][SHARD_INDEX]["bytes"] >> 20,
        )

    run_case("every part merged away", plan_merged_away(cluster, arguments.duration))
    run_case("steady", [])
    for name, action in [
        ("every part missing", lambda: damage_writer(cluster, Path.unlink)),
        ("every part corrupt", lambda: damage_writer(cluster, flip_random_bit)),
        ("verify", run_verify),
    ]:
        run_case(name, [Step(start_seconds, name, action)])
    run_verify()


def run_scenario() -> None:
    arguments = create_parser(__doc__, duration_seconds=30, preload_seconds=0).parse_args()
    if arguments.shards < 2:
        raise SystemExit("--shards must be at least 2, so that some nodes are never stopped")
    with open_scenario(arguments) as scenario:
        scenario.start_cluster()
        run_cases(scenario, arguments)


if __name__ == "__main__":
    run_scenario()
