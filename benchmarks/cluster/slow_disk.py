#!/usr/bin/env python3
"""Slows down the disk of a shard's writer, merger and other follower in turn, under load.

Each of the shard's nodes has a FUSE-backed disk of its own, so this needs root and
build/waybill_volatile_disk. The slow node stays among the driver's endpoints.
"""

from harness.cluster import Cluster
from harness.power_loss import SECTOR_BYTES, DiskSet, find_skip_reason, mount_disks
from scenario import Scenario, Step, create_parser, open_scenario, print_progress

NODE_NAMES = ["node-0", "node-1", "node-2"]  # In the order of their node ids, which start at 1.
ROLES = ["writer", "merger", "follower"]
CREATOR_SHIFT = 44  # Of the node id, within the second half of a part id.
START_SECONDS = 3
RECOVERY_SECONDS = 5


def find_node(cluster: Cluster, role: str) -> str:
    writer: str = cluster.get_status()["shards"][0]["writer"]
    merged_parts = [part for part in cluster.list_parts(0) if part["level"] > 0]
    newest_id = min(merged_parts, key=lambda part: int(part["level"]))["id"]
    merger = NODE_NAMES[(int(newest_id.split("-")[1], 16) >> CREATOR_SHIFT) - 1]
    follower = next(name for name in NODE_NAMES if name not in (writer, merger))
    return {"writer": writer, "merger": merger, "follower": follower}[role]


def measure_role(scenario: Scenario, disks: DiskSet, role: str) -> None:
    arguments, cluster = scenario.arguments, scenario.cluster

    def slow_down_disk() -> None:
        node_name = find_node(cluster, role)
        print_progress(f"the {role} is {node_name}")
        disks.set_delays(
            cluster.get_data_directory(node_name),
            arguments.flush_ms / 1e3,
            SECTOR_BYTES / (arguments.mb_per_second * 1e6),
        )

    def restore_disks() -> None:
        for mount_point in disks.mount_points.values():
            disks.set_delays(mount_point)

    steps = [
        Step(START_SECONDS, f"slow down the {role}", slow_down_disk),
        Step(arguments.duration - RECOVERY_SECONDS, "restore the disk", restore_disks),
    ]
    scenario.report_result(f"slow {role}", scenario.run_load(steps))
    cluster.wait_until_healthy()


def run_scenario() -> None:
    parser = create_parser(__doc__, shard_count=1, preload_seconds=15)
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES, help="one run each")
    parser.add_argument("--flush-ms", type=float, default=200, help="duration of a slow flush")
    parser.add_argument("--mb-per-second", type=float, default=2, help="slow write rate")
    arguments = parser.parse_args()
    if arguments.shards != 1:
        parser.error("--shards must be 1")
    if reason := find_skip_reason():
        parser.error(reason)
    with open_scenario(arguments) as scenario:
        cluster = scenario.cluster
        mount_points = [cluster.directory / name / "data" for name in NODE_NAMES]
        with mount_disks(scenario.directory / "disks", mount_points) as disks:
            try:
                scenario.start_cluster()
                for role in arguments.roles:
                    measure_role(scenario, disks, role)
            finally:
                if cluster.exists():
                    cluster.run_command("local", "down")


if __name__ == "__main__":
    run_scenario()
