"""Grows, shrinks, merges and replaces a whole cluster. The test and the benchmark share it."""

import collections
import contextlib
import itertools
import statistics
from collections.abc import Collection, Mapping, Sequence

from harness.cluster import Cluster
from harness.disk_faults import list_part_files
from harness.operations import get_nodes, run_operation, submit_operation, wait_for_operation


def run_operations(cluster: Cluster, commands: Sequence[Sequence[object]]) -> None:
    """Submit all commands, and then wait until each has succeeded."""
    for operation_id in [submit_operation(cluster, *arguments) for arguments in commands]:
        wait_for_operation(cluster, operation_id)


def drain_nodes(cluster: Cluster, node_names: Collection[str]) -> None:
    """Drain the nodes at once, and even out the others."""
    run_operations(cluster, [("node", "drain", name) for name in node_names])
    run_operation(cluster, "rebalance")


def list_boundaries(cluster: Cluster) -> list[str]:
    """Return the first hash of each shard."""
    return [shard["hash_range"]["first"] for shard in cluster.get_status()["shards"]]


def merge_shards_to_boundaries(cluster: Cluster, boundaries: Collection[str]) -> None:
    """Remove every other boundary, with concurrent merges, and even out the nodes."""
    while True:
        pairs: list[tuple[int, int]] = []
        for lower, upper in itertools.pairwise(cluster.get_status()["shards"]):
            is_merging = bool(pairs) and lower["id"] in pairs[-1]
            if upper["hash_range"]["first"] not in boundaries and not is_merging:
                pairs.append((lower["id"], upper["id"]))
        if not pairs:
            break
        run_operations(cluster, [("shard", "merge", *pair) for pair in pairs])
    run_operation(cluster, "rebalance")


def replace_nodes(cluster: Cluster, new_names_by_old: Mapping[str, str]) -> None:
    run_operations(cluster, [("node", "replace", *names) for names in new_names_by_old.items()])


def measure_load_deviations(cluster: Cluster) -> dict[str, float]:
    """Return the largest relative deviation of an undrained node from the mean, by measure.

    "rows" and "bytes" count the live parts that each node holds, and "disk" its part files.
    """
    nodes = {name: node for name, node in get_nodes(cluster).items() if not node["drained"]}
    row_counts: collections.Counter[str] = collections.Counter()
    byte_counts: collections.Counter[str] = collections.Counter()
    for index, shard in enumerate(cluster.get_status()["shards"]):
        for name in (replica["node"] for replica in shard["replicas"]):
            parts = [part for part in cluster.list_parts(index, name) if not part["missing"]]
            row_counts[name] += sum(part["rows"] for part in parts)
            byte_counts[name] += sum(part["bytes"] for part in parts)
    disk_byte_counts: collections.Counter[str] = collections.Counter()
    for name in nodes:
        for path in list_part_files(cluster.get_data_directory(name)):
            with contextlib.suppress(FileNotFoundError):  # A merge has replaced the part.
                disk_byte_counts[name] += path.stat().st_size
    loads_by_measure = {
        "status": [node["load"] for node in nodes.values()],
        "rows": [row_counts[name] for name in nodes],
        "bytes": [byte_counts[name] for name in nodes],
        "disk": [disk_byte_counts[name] for name in nodes],
    }
    return {
        measure: round(max(abs(load / statistics.mean(loads) - 1) for load in loads), 3)
        for measure, loads in loads_by_measure.items()
    }


def count_quarantine_entries(cluster: Cluster) -> int:
    """Count the files, so that forgotten nodes are included."""
    return len(list(cluster.directory.glob("*/data/quarantine/*.data")))
