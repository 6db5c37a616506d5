"""Keeps a crashed cluster of one release in tests/golden/VERSION/cluster.tar.zst. Needs root.

WAYBILL_BINARY=build/releases/VERSION/waybill /usr/bin/python3 tests/cluster/write_golden_cluster.py
"""

import signal
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.commands import run_tool
from harness.golden import (
    ERASED_LINE,
    INDEXED_FIELD,
    INPUT_LINES,
    MAX_TRANSFER_RATE,
    get_archive_path,
    reserve_golden_ports,
    send_input,
)
from harness.operations import set_settings, submit_operation
from harness.waiting import wait_until

SPARE_NAME = "node-3"


def fill_cluster(cluster: Cluster) -> None:
    """Leave parts of each kind, an index, an erasure, a setting and an unfinished operation."""
    set_settings(cluster, max_transfer_rate=MAX_TRANSFER_RATE)
    send_input(cluster, [*INPUT_LINES[0::3], ERASED_LINE])
    send_input(cluster, INPUT_LINES[1::3])
    wait_until(lambda: all(part["level"] for part in cluster.list_parts(0)), "an insert merge")
    cluster.run_command("index", "add", INDEXED_FIELD, "--wait")
    cluster.run_command("erase", "erased")
    send_input(cluster, INPUT_LINES[2::3])
    cluster.run_command("verify")
    cluster.send_signal(signal.SIGSTOP, SPARE_NAME)
    submit_operation(cluster, "node", "replace", "node-0", SPARE_NAME)
    wait_until(lambda: SPARE_NAME in cluster.list_replica_nodes(0), "a seeding replica")


def write_archive(cluster: Cluster, archive_path: Path) -> None:
    data_names = [f"{name}/data" for name in cluster.list_processes()]
    for path in cluster.directory.glob("*/data/**/*"):
        if path.is_file() and path.stat().st_size > 0:  # Most of a log file is preallocated.
            run_tool("fallocate", "--dig-holes", path)
    run_tool(
        *("tar", "--create", "--sparse", "--numeric-owner", "--use-compress-program=zstd -19"),
        *("-f", archive_path, "-C", cluster.directory, "cluster.json", *data_names),
    )


def write_golden_cluster() -> None:
    with tempfile.TemporaryDirectory() as path, reserve_golden_ports(Path(path, "c")) as cluster:
        cluster.bring_up("--shards", 1, "--spare-nodes", 1)
        version = cluster.get_status()["cluster_version"]
        fill_cluster(cluster)
        cluster.kill_processes(*cluster.get_pids())
        write_archive(cluster, get_archive_path(version))


if __name__ == "__main__":
    write_golden_cluster()
