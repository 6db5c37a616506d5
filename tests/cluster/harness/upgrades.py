"""Starts a cluster with an earlier release, and moves it between releases."""

import contextlib
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import BINARY_PATH
from harness.operations import count_replicas, list_shard_ids, submit_operation
from harness.releases import CURRENT_METADATA_FORMAT, get_previous_binary
from harness.waiting import wait_until


def start_previous_release(cluster: Cluster, *flags: object) -> None:
    """Create the cluster at PREVIOUS_VERSION. flags go to `local up`."""
    cluster.bring_up("--binary", get_previous_binary(), *flags)


def replace_binary(cluster: Cluster, binary_path: Path = BINARY_PATH) -> None:
    """Restart every process at once with binary_path. The cluster version stays."""
    cluster.run_command("local", "down")
    cluster.bring_up("--binary", binary_path)


def run_rolling_restart(cluster: Cluster, binary_path: Path, *flags: object) -> Any:
    """Each of the command's waits has a timeout, but their number grows with the cluster."""
    return cluster.run_command(
        "local", "upgrade", "--binary", binary_path, *flags, timeout_seconds=None
    )


def restart_processes(cluster: Cluster, binary_path: Path, *names: str) -> None:
    """Move nodes and coordinators to the other release, one at a time."""
    for name in names:
        was_outdated = name in list_outdated_processes(cluster)
        cluster.run_command("local", "stop", name)
        cluster.run_command("local", "start", name, "--binary", binary_path)
        wait_for_registration(cluster, name, is_outdated=not was_outdated)
        for node_name in cluster.list_processes("node").keys() & {name}:
            wait_until(cluster.get_api(node_name).is_ready, f"the readiness of {node_name}")


def wait_for_registration(cluster: Cluster, name: str, is_outdated: bool) -> None:
    wait_until(
        lambda: (name in list_outdated_processes(cluster)) is is_outdated,
        f"the registration of {name}",
    )


def list_outdated_processes(cluster: Cluster) -> set[str]:
    return set(cluster.run_json_command("upgrade", "status")["outdated_processes"])


def list_part_formats(cluster: Cluster) -> set[int]:
    shard_indexes = range(len(list_shard_ids(cluster)))
    return {part["format_version"] for index in shard_indexes for part in cluster.list_parts(index)}


def read_metadata_formats(path: Path) -> list[int]:
    """Return the format of each metadata record in a file."""
    data, formats = path.read_bytes(), []
    while len(data) >= 16 and (format_version := int.from_bytes(data[4:8], "little")):
        formats.append(format_version)
        data = data[24 + int.from_bytes(data[8:16], "little") :]
    return formats


def has_current_metadata(cluster: Cluster) -> bool:
    """Whether a node has stored a topology or a journal that the previous release cannot read."""
    formats: set[int] = set()
    for pattern in ("TOPOLOGY", "manifests/*[0-9]"):
        for path in cluster.directory.glob(f"node-*/data/{pattern}"):
            with contextlib.suppress(FileNotFoundError):  # The journal of a released replica.
                formats.update(read_metadata_formats(path))
    assert formats, f"{cluster.directory} has no metadata record"
    return CURRENT_METADATA_FORMAT in formats


def finalize_upgrade(cluster: Cluster) -> Any:
    """Raise the cluster version, and wait until every running node has adopted it."""
    running_names = cluster.get_pids().keys()

    def try_finalize() -> Any:
        result = cluster.run_json_command("upgrade", "finalize")
        return running_names.isdisjoint(result["unconfirmed_nodes"]) and result

    wait_until(lambda: not list_outdated_processes(cluster), "the registration of every process")
    return wait_until(try_finalize, "the new cluster version on every running node")


def submit_maintenance(cluster: Cluster, backup_directory: Path) -> list[int]:
    """Start a backup, a split of the last shard, and a move of the first to a spare node."""
    racks = {name: node["rack"] for name, node in cluster.list_processes("node").items()}
    spare_name = min(racks.keys() - count_replicas(cluster).keys())
    [host] = [name for name in cluster.list_replica_nodes(0) if racks[name] == racks[spare_name]]
    return [
        submit_operation(cluster, "backup", backup_directory),
        submit_operation(cluster, "node", "replace", host, spare_name),
        submit_operation(cluster, "shard", "split", list_shard_ids(cluster)[-1]),
    ]
