"""Starts, observes and waits for the operations that change a cluster's topology."""

import collections
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import BackgroundCommand, start_waybill
from harness.events import make_event, make_shipment_id
from harness.waiting import wait_until

# The lowest limit. Each donor still sends its first chunk of 256 KiB at once.
STALLING_TRANSFER_RATE = "1KiB/s"
BULK_EVENT_COUNT = 1000
BULK_EVENT_RANDOM_BYTES = 4096
REPLICAS_PER_SHARD = 3
MAX_HASH = 2**64 - 1


def submit_operation(cluster: Cluster, *arguments: object) -> int:
    """Run a command such as ("shard", "split", 1) without --wait, and return the operation's id."""
    return int(cluster.run_json_command(*arguments)["id"])


def run_operation(cluster: Cluster, *arguments: object) -> Any:
    """Run a command with --wait, and return its operation, which must have succeeded."""
    operation = cluster.run_json_command(*arguments, "--wait")
    assert operation["state"] == "done", operation
    return operation


def start_waiting_command(
    cluster: Cluster, output_prefix: Path, *arguments: object
) -> contextlib.AbstractContextManager[BackgroundCommand]:
    """Run a command with --wait and --json in the background."""
    return start_waybill(output_prefix, *arguments, "--wait", "--json", "--dir", cluster.directory)


def get_refusal(cluster: Cluster, *arguments: object) -> str:
    """Return the error message of a command that must fail without starting an operation."""
    initial_ids = [operation["id"] for operation in list_operations(cluster)]
    result = cluster.run_command(*arguments, expected_exit_code=1)
    assert result.stdout == ""
    assert [operation["id"] for operation in list_operations(cluster)] == initial_ids
    return str(result.stderr)


def list_operations(cluster: Cluster) -> list[Any]:
    return list(cluster.run_json_command("operations", "list")["operations"])


def get_operation(cluster: Cluster, operation_id: int) -> Any:
    return cluster.run_json_command("operations", "show", operation_id)


def wait_for_operation(cluster: Cluster, operation_id: int, expected_state: str = "done") -> Any:
    exit_code = 0 if expected_state == "done" else 1
    operation = cluster.run_json_command(
        "operations", "wait", operation_id, expected_exit_code=exit_code
    )
    assert operation["state"] == expected_state, operation
    return operation


def cancel_operation(cluster: Cluster, operation_id: int) -> Any:
    """Cancel an unfinished operation, and wait until it has stopped."""
    return cluster.run_json_command("operations", "cancel", operation_id, "--wait")


def add_node(cluster: Cluster, rack: str | None = None) -> str:
    flags = [] if rack is None else ["--rack", rack]
    return str(cluster.run_json_command("local", "add-node", *flags)["name"])


def add_node_beside(cluster: Cluster, node_name: str) -> str:
    """Add a node to the rack of node_name, and return its name."""
    return add_node(cluster, cluster.list_processes()[node_name]["rack"])


def forget_node(cluster: Cluster, node_name: str) -> None:
    """Forget a node, which Cluster.wait_until_healthy then skips."""
    run_operation(cluster, "node", "forget", node_name)
    cluster.forgotten_node_names.add(node_name)


def get_settings(cluster: Cluster) -> Any:
    return cluster.run_json_command("settings", "get")


def set_settings(cluster: Cluster, **values: object) -> None:
    for name, value in values.items():
        cluster.run_command(
            "settings", "set", name, str(value).lower() if isinstance(value, bool) else value
        )


def save_bulk_events(cluster: Cluster) -> list[Any]:
    """Save and return 4 MiB of incompressible events, whose copy limit_transfers can stall."""
    events = [
        make_event(make_shipment_id(), index, description=os.urandom(BULK_EVENT_RANDOM_BYTES).hex())
        for index in range(BULK_EVENT_COUNT)
    ]
    api = cluster.get_api(cluster.list_replica_nodes(0)[0])
    # The limit applies only to merged parts, and a merge needs two insert parts.
    api.save_events(events[::2])
    api.save_events(events[1::2])
    shard_indexes = range(len(list_shard_ids(cluster)))

    def count_merged_rows() -> int:
        parts = [part for index in shard_indexes for part in cluster.list_parts(index)]
        return sum(part["rows"] for part in parts if part["level"] > 0)

    wait_until(lambda: count_merged_rows() >= BULK_EVENT_COUNT, "insert merges")
    return events


@contextlib.contextmanager
def limit_transfers(cluster: Cluster, rate: str = STALLING_TRANSFER_RATE) -> Iterator[None]:
    """Lower max_transfer_rate for the block."""
    initial_rate = get_settings(cluster)["max_transfer_rate"]
    set_settings(cluster, max_transfer_rate=rate)
    yield
    set_settings(cluster, max_transfer_rate=initial_rate)


def list_shard_ids(cluster: Cluster) -> list[int]:
    """Return the ids in the order of the hash ranges."""
    return [shard["id"] for shard in cluster.get_status()["shards"]]


def get_nodes(cluster: Cluster) -> dict[str, Any]:
    """Return the nodes of the status by name."""
    return {node["name"]: node for node in cluster.get_status()["nodes"]}


def get_replica_states(cluster: Cluster, shard_id: int) -> dict[str, str]:
    """Return the state of each replica of the shard by node name."""
    [shard] = [shard for shard in cluster.get_status()["shards"] if shard["id"] == shard_id]
    return {replica["node"]: replica["state"] for replica in shard["replicas"]}


def count_replicas(cluster: Cluster) -> collections.Counter[str]:
    """Return the number of replicas by node name."""
    shards = cluster.get_status()["shards"]
    return collections.Counter(replica["node"] for shard in shards for replica in shard["replicas"])


def wait_for_replica_state(cluster: Cluster, shard_id: int, node_name: str, state: str) -> None:
    wait_until(
        lambda: get_replica_states(cluster, shard_id).get(node_name) == state,
        f"the state {state} of shard {shard_id} on {node_name}",
    )


def assert_settled(cluster: Cluster) -> None:
    """Wait for a healthy cluster, and check its hash ranges, its placement and its parts."""
    wait_until(lambda: cluster.get_status()["healthy"], "a healthy cluster")
    status = cluster.get_status()
    assert status["operations"] == []
    racks = {node["name"]: node["rack"] for node in status["nodes"]}
    next_hash = 0
    for shard in status["shards"]:
        assert int(shard["hash_range"]["first"], 16) == next_hash, shard
        next_hash = int(shard["hash_range"]["last"], 16) + 1
        shard_racks = [racks[replica["node"]] for replica in shard["replicas"]]
        assert len(shard_racks) == len(set(shard_racks)) == REPLICAS_PER_SHARD, shard
    assert next_hash == MAX_HASH + 1
    cluster.run_command("verify")
