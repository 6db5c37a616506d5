"""Restores that do not keep the order of equal times around a stored event."""

import shutil

from harness.backups import list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.disk_faults import copy_directory
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.operations import run_operation
from harness.retention import save_merged_events
from harness.upgrades import (
    finalize_upgrade,
    replace_binary,
    restart_processes,
    start_release_cluster,
)

STATUSES = ["picked_up", "delivered"]
SHIPMENT_IDS = [f"ties-{index}" for index in range(40)]
BATCHES = [[make_event(name, status=status) for name in SHIPMENT_IDS] for status in STATUSES]


def create_backup(cluster, tmp_path):
    for batch in BATCHES:
        save_merged_events(cluster, batch)
    run_operation(cluster, "backup", tmp_path / "backups")
    return tmp_path / "backups"


def create_foreign_backup(tmp_path):
    with reserve_cluster(tmp_path / "source") as source:
        start_release_cluster(source, 2, "--shards", 1)
        return create_backup(source, tmp_path)


def copy_to_quarantines(cluster, backup_directory, node_count):
    for index, path in enumerate(list_stored_parts(backup_directory).values()):
        data_directory = cluster.get_data_directory(f"node-{index % node_count}")
        shutil.copy(path, data_directory / "quarantine" / f"{path.stem}.data")


def assert_order(cluster):
    for shipment_id in SHIPMENT_IDS:
        events = cluster.get_api().get_timeline(shipment_id, consistency="strong")["events"]
        assert [event["status"] for event in events] == STATUSES


@mark_known_issue("a release 2 coordinator does not prefer upgraded replicas")
def test_restore_under_a_release_2_coordinator_keeps_the_tie_order(new_cluster, tmp_path):
    backup_directory = create_foreign_backup(tmp_path)
    start_release_cluster(new_cluster, 2, "--shards", 1)
    new_cluster.get_api().save_events(BATCHES[0])
    restart_processes(new_cluster, BINARY_PATH, "node-0", "node-1")
    new_cluster.wait_until_healthy()
    run_operation(new_cluster, "restore", backup_directory)
    assert_order(new_cluster)


@mark_known_issue("no order version precedes that of cluster version 1")
def test_restore_inserts_a_tie_before_one_of_cluster_version_1(new_cluster, tmp_path):
    backup_directory = create_foreign_backup(tmp_path)
    start_release_cluster(new_cluster, 1, "--shards", 1)
    new_cluster.get_api().save_events(BATCHES[1])
    replace_binary(new_cluster)
    finalize_upgrade(new_cluster)
    run_operation(new_cluster, "restore", backup_directory, "--allow-reordering")
    assert_order(new_cluster)


@mark_known_issue("a node looks for ties only in its own quarantine")
def test_quarantine_restore_keeps_the_tie_order_across_nodes(new_cluster, tmp_path):
    backup_directory = create_foreign_backup(tmp_path)
    new_cluster.bring_up("--shards", 1)
    new_cluster.get_api().save_events(BATCHES[0])
    copy_to_quarantines(new_cluster, backup_directory, node_count=2)
    new_cluster.run_command("quarantine", "restore", "--allow-foreign")
    assert_order(new_cluster)


@mark_known_issue("the cluster's own quarantined rows keep their order versions")
def test_quarantine_restore_orders_own_events_after_a_resent_one(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    new_cluster.run_command("local", "down")
    copy_directory(new_cluster.directory, tmp_path / "snapshot")
    new_cluster.bring_up()
    backup_directory = create_backup(new_cluster, tmp_path)
    new_cluster.run_command("local", "down")
    copy_directory(tmp_path / "snapshot", new_cluster.directory)
    new_cluster.bring_up()
    new_cluster.run_command("recover", "--force")
    new_cluster.wait_until_healthy()
    new_cluster.get_api().save_events(BATCHES[0])
    copy_to_quarantines(new_cluster, backup_directory, node_count=1)
    new_cluster.run_command("quarantine", "restore")
    assert_order(new_cluster)
