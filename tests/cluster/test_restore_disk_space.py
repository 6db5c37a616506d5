"""Restores into nodes whose disks are too small for the backup."""

import time

import pytest

from harness.cluster import reserve_cluster
from harness.events import assert_stored_once, make_batch
from harness.operations import (
    get_nodes,
    get_operation,
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.power_loss import find_skip_reason
from harness.single_shard import NODE_NAMES
from harness.small_disks import (
    RESERVE_BYTES,
    fill_disk,
    free_disk,
    reserve_cluster_with_small_disks,
)
from harness.units import MIB
from harness.waiting import wait_until

SKIP_REASON = find_skip_reason()
pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))

MARGIN_BYTES = 64 * MIB


@pytest.fixture(scope="module")
def backup(tmp_path_factory):
    """Return the directory and the events of a backup of 32 MiB."""
    directory = tmp_path_factory.mktemp("backup")
    with reserve_cluster(directory / "source") as source:
        source.bring_up("--shards", 1)
        events = [event for _ in range(4) for event in save_bulk_events(source)]
        run_operation(source, "backup", directory / "backups")
    return directory / "backups", events


@pytest.fixture
def target(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, NODE_NAMES, 300 * MIB) as cluster:
        cluster.bring_up("--shards", 1)
        yield cluster


def wait_for_activity(cluster, operation_id, text):
    def has_activity():
        operation = get_operation(cluster, operation_id)
        assert operation["state"] not in ("done", "failed"), operation
        return text in (operation["activity"] or "")

    wait_until(has_activity, text)


def start_restore_and_fill_disks(cluster, directory, node_names):
    """The first task runs on node-2."""
    operation_id = submit_operation(cluster, "restore", directory)
    wait_for_activity(cluster, operation_id, "hash ranges")
    for name in node_names:
        fill_disk(cluster, name, RESERVE_BYTES + 10 * MIB)
    return operation_id


def assert_restore_waits_for_space(cluster, operation_id, node_names, events):
    wait_for_activity(cluster, operation_id, "waiting for disk space")
    live_events = make_batch(10)
    cluster.get_api().save_events(live_events)
    for name in node_names:
        free_disk(cluster, name)
    wait_for_operation(cluster, operation_id)
    assert_stored_once(cluster.get_api().export_events(), events + live_events)


@pytest.mark.parametrize("node_names", [NODE_NAMES, NODE_NAMES[:2]], ids=["all", "peers"])
def test_restore_leaves_the_last_disk_space_to_writes(target, backup, node_names):
    directory, events = backup
    with limit_transfers(target):
        operation_id = start_restore_and_fill_disks(target, directory, node_names)
        wait_for_activity(target, operation_id, "waiting for disk space")
    assert_restore_waits_for_space(target, operation_id, node_names, events)


def test_restore_does_not_outrun_the_reports_of_smaller_disks(target, backup):
    directory, events = backup
    for name in NODE_NAMES[:2]:
        fill_disk(target, name, RESERVE_BYTES + MARGIN_BYTES + 6 * MIB)

    def count_small_disks():
        sizes = [node["disk_available_bytes"] for node in get_nodes(target).values()]
        return sum(size is not None and size < 100 * MIB for size in sizes)

    wait_until(lambda: count_small_disks() == 2, "the reports")
    operation_id = submit_operation(target, "restore", directory)
    assert_restore_waits_for_space(target, operation_id, NODE_NAMES[:2], events)


def test_restore_survives_a_takeover_while_its_task_stops(target, backup):
    directory, events = backup
    coordinator_names = list(target.list_processes("coordinator"))
    with limit_transfers(target):
        operation_id = start_restore_and_fill_disks(target, directory, NODE_NAMES)
        wait_for_activity(target, operation_id, "waiting for disk space")
        # The first attempt has stopped at once. The second does so only after its download.
        for should_fill in True, False:
            target.kill_processes(*coordinator_names)
            for name in NODE_NAMES:
                free_disk(target, name)
            target.start_processes(*coordinator_names)
            target.wait_until_healthy()
            time.sleep(2)
            if should_fill:
                for name in NODE_NAMES:
                    fill_disk(target, name, RESERVE_BYTES + 10 * MIB)
                time.sleep(2)
    wait_for_operation(target, operation_id)
    assert_stored_once(target.get_api().export_events(), events)


def test_restore_leaves_the_only_replica_without_disk_space(target, backup):
    directory, events = backup
    with limit_transfers(target):
        operation_id = start_restore_and_fill_disks(target, directory, ["node-2"])
        wait_for_activity(target, operation_id, "node-2: too little disk space")
    wait_for_operation(target, operation_id)
    assert_stored_once(target.get_api().export_events(), events)
