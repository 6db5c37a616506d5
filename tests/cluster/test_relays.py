"""Relays under faults, with a checked history. Eight shards on three nodes form one group."""

import signal

import pytest

from harness import upgrades
from harness.commands import BINARY_PATH
from harness.operations import run_operation
from harness.prometheus import sum_samples
from harness.recorded_load import record_load
from harness.waiting import wait_until


def configure_long_tick(cluster):
    """With a shorter one, the recorded load would bypass the relays as too light."""
    cluster.directory.mkdir(exist_ok=True)
    (cluster.directory / "node.toml").write_text("commit_tick_ms = 150\n")


def split_into_eight_shards(cluster):
    for _ in range(3):
        for shard in cluster.get_status()["shards"]:
            run_operation(cluster, "shard", "split", shard["id"])


def count_commit_calls(cluster, node_name):
    text = cluster.get_api(node_name).send_request("GET", "/metrics").body.decode()
    return sum_samples(text, "waybill_relay_commit_calls_total")


def wait_for_relay(cluster, node_names):
    """Return the first of the nodes that makes three further commit calls for its group."""
    counts = {name: count_commit_calls(cluster, name) for name in node_names}

    def find_relay():
        names = [name for name in counts if count_commit_calls(cluster, name) >= counts[name] + 3]
        return names and names[0]

    return wait_until(find_relay, f"a relay among {node_names}")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_another_node_replaces_a_failed_relay(new_cluster, fault):
    cluster = new_cluster
    configure_long_tick(cluster)
    cluster.bring_up("--shards", 1)
    split_into_eight_shards(cluster)
    names = cluster.list_replica_nodes(0)
    with record_load(cluster) as load:
        relay_name = wait_for_relay(cluster, names)
        load.node_names = [name for name in names if name != relay_name]
        cluster.send_signal(fault, relay_name)
        wait_for_relay(cluster, load.node_names)
        load.wait_for_service()
        if fault == signal.SIGSTOP:
            cluster.send_signal(signal.SIGCONT, relay_name)
        cluster.bring_up()


@pytest.mark.soak
def test_relays_start_at_the_finalize_and_survive_failures_around_it(new_cluster):
    cluster = new_cluster
    configure_long_tick(cluster)
    upgrades.start_previous_release(cluster, "--shards", 1)
    split_into_eight_shards(cluster)
    names = cluster.list_replica_nodes(0)
    with record_load(cluster) as load:
        upgrades.run_rolling_restart(cluster, BINARY_PATH)
        load.wait_for_service()
        assert not any(count_commit_calls(cluster, name) for name in names)
        # The preferred relay misses the finalize, and its substitute fails right afterwards.
        cluster.kill_processes(names[-1])
        upgrades.finalize_upgrade(cluster)
        relay_name = wait_for_relay(cluster, names[:-1])
        cluster.start_processes(names[-1])
        cluster.wait_until_healthy()
        cluster.kill_processes(relay_name)
        wait_for_relay(cluster, [name for name in names if name != relay_name])
        cluster.start_processes(relay_name)
