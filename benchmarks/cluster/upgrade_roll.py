#!/usr/bin/env python3
"""Runs `upgrade roll` from the previous release to this one and back, under the standard load.

A replica seeds throughout, because max_transfer_rate is too low for it to finish.
--duration should exceed the time of a roll, which is printed.
"""

import concurrent.futures
import shlex
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.commands import BINARY_PATH
from harness.operations import count_replicas, limit_transfers, submit_operation, wait_for_operation
from harness.releases import get_previous_binary
from harness.upgrades import list_outdated_processes
from harness.waiting import wait_until
from scenario import Scenario, Step, create_parser, format_result, open_scenario

STEADY_SECONDS = 20


def has_seeding_replica(cluster: Cluster) -> bool:
    shards = cluster.get_status()["shards"]
    return any(replica["state"] == "seeding" for shard in shards for replica in shard["replicas"])


def start_seeding(cluster: Cluster) -> int:
    """Move a replica of the first shard to the spare node. Return the operation's id."""
    racks = {name: node["rack"] for name, node in cluster.list_processes("node").items()}
    [spare_name] = racks.keys() - count_replicas(cluster).keys()
    [name] = [name for name in cluster.list_replica_nodes(0) if racks[name] == racks[spare_name]]
    operation_id = submit_operation(cluster, "node", "replace", name, spare_name)
    wait_until(lambda: has_seeding_replica(cluster), "a seeding replica")
    return operation_id


def roll_cluster(cluster: Cluster, binary_path: Path, *flags: object) -> None:
    local, directory = shlex.join([str(BINARY_PATH), "local"]), shlex.quote(str(cluster.directory))
    command = f"{local} stop {{name}} --dir {directory} && {local} start {{name}} --dir {directory}"
    command += f" --binary {shlex.quote(str(binary_path))}"
    cluster.run_command("upgrade", "roll", "--exec", command, *flags, timeout_seconds=None)


def run_roll(scenario: Scenario, binary_path: Path) -> float:
    """Return its duration in seconds."""
    cluster, batch_size = scenario.cluster, scenario.arguments.batch_size
    flags, start_time = ["--batch-size", batch_size] if batch_size else [], time.monotonic()
    roll_cluster(cluster, binary_path, *flags)
    assert bool(list_outdated_processes(cluster)) is (binary_path != BINARY_PATH)
    assert has_seeding_replica(cluster), "the seeding has ended; raise --preload-seconds"
    return time.monotonic() - start_time


def run_beside_roll(scenario: Scenario, name: str, binary_path: Path) -> str:
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        rolls = []
        step = Step(2, name, lambda: rolls.append(executor.submit(run_roll, scenario, binary_path)))
        result = scenario.run_load([step])
        roll_seconds = round(rolls[0].result())
    scenario.report_result(name, result, roll_seconds=roll_seconds)
    return f"{format_result(name, result)}; the roll took {roll_seconds} s"


def run_scenario() -> None:
    parser = create_parser(__doc__, duration_seconds=60, preload_seconds=10)
    parser.add_argument("--batch-size", type=int, help="passed to `upgrade roll`")
    parser.add_argument("--seeding-rate", default="1KiB/s", help="max_transfer_rate")
    arguments = parser.parse_args()
    with open_scenario(arguments) as scenario:
        cluster, old_binary = scenario.cluster, get_previous_binary()
        scenario.start_cluster("--spare-nodes=1", "--binary", old_binary)
        lines = [format_result("steady", scenario.run_load(duration_seconds=STEADY_SECONDS))]
        arguments.preload_seconds = 0
        with limit_transfers(cluster, arguments.seeding_rate):
            operation_id = start_seeding(cluster)
            lines.append(run_beside_roll(scenario, "upgrade", BINARY_PATH))
            lines.append(run_beside_roll(scenario, "rollback", old_binary))
        wait_for_operation(cluster, operation_id)
        print("", *lines, sep="\n")


if __name__ == "__main__":
    run_scenario()
