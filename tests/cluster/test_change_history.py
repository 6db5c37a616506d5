"""Erasures and the change feed obey the history checker through faults and reshapes."""

import random

import pytest

from harness.change_load import record_changes
from harness.commands import BINARY_PATH
from harness.operations import list_shard_ids, run_operation
from harness.snapshots import recover_cluster
from harness.upgrades import finalize_upgrade, run_rolling_restart, start_previous_release
from harness.waiting import wait_until
from harness.workload import FIRST_TIME


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 2)
    return new_cluster


def test_failover_and_restart(cluster):
    with record_changes(cluster) as changes:
        name = cluster.get_status()["shards"][0]["writer"]
        cluster.kill_processes(name)
        changes.wait_for_service()
        cluster.start_processes(name)


def test_split_and_shard_merge(cluster):
    with record_changes(cluster, seed=1) as changes:
        run_operation(cluster, "shard", "split", list_shard_ids(cluster)[0])
        changes.wait_for_service()
        run_operation(cluster, "shard", "merge", *list_shard_ids(cluster)[1:])
        changes.load.refresh_topology()


def test_expiry_of_read_and_unread_events(cluster):
    rng, api = random.Random(5), cluster.get_api()

    def count_expiring_events():
        return len(api.export_events(to=FIRST_TIME))

    with record_changes(cluster, seed=5) as changes:
        for _ in range(5):
            changes.save_expiring_events(rng)
            changes.wait_for_service()
        with changes.consumer_lock:
            for _ in range(5):
                changes.save_expiring_events(rng)
            assert count_expiring_events() > 0
            changes.expire_events()
            wait_until(lambda: count_expiring_events() == 0, "the expiry")


@pytest.mark.soak
def test_recovery(cluster):
    with record_changes(cluster, seed=3) as changes:
        changes.expected_gone_count = 1
        recover_cluster(cluster)
        wait_until(lambda: changes.expected_gone_count == 0, "a 410")


@pytest.mark.soak
def test_upgrade_and_rolling_restart(new_cluster):
    def upgrade_cluster():
        run_rolling_restart(new_cluster, BINARY_PATH)
        finalize_upgrade(new_cluster)

    start_previous_release(new_cluster, "--shards", 1)
    with record_changes(new_cluster, seed=4, prepare_cluster=upgrade_cluster) as changes:
        for name in changes.load.node_names:
            new_cluster.run_command("local", "stop", name)
            new_cluster.start_processes(name)
            changes.wait_for_service()


@pytest.mark.soak
def test_crashes_during_purges(cluster):
    with record_changes(cluster, seed=2) as changes:
        for _ in range(8):
            names = changes.load.rng.sample(changes.load.node_names, changes.load.rng.randint(1, 3))
            cluster.kill_processes(*names)
            cluster.start_processes(*names)
            changes.wait_for_service()
            cluster.run_command("erase", "unused", "--wait")
