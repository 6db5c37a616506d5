"""Starts a cluster with release 1, and moves it between releases."""

from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import BINARY_PATH
from harness.releases import get_release_binary
from harness.waiting import wait_until


def start_release_1_cluster(cluster: Cluster, *flags: object) -> None:
    """Create the cluster at cluster version 1. flags go to `local up`."""
    cluster.bring_up("--binary", get_release_binary(1), *flags)


def replace_binary(cluster: Cluster, binary_path: Path = BINARY_PATH) -> None:
    """Restart every process with binary_path. The cluster version stays."""
    cluster.run_command("local", "down")
    cluster.bring_up("--binary", binary_path)


def finalize_upgrade(cluster: Cluster) -> Any:
    """Raise the cluster version, and wait until every running node has adopted it."""
    running_names = cluster.get_pids().keys()

    def finalize():
        result = cluster.run_json_command("upgrade", "finalize")
        return running_names.isdisjoint(result["unconfirmed_nodes"]) and result

    wait_until(
        lambda: not cluster.run_json_command("upgrade", "status")["outdated_processes"],
        "the registration of every upgraded process",
    )
    return wait_until(finalize, "the new cluster version on every running node")
