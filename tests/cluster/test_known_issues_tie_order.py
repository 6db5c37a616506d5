"""Restores that do not keep the order of equal times around a stored event."""

import shutil

from harness.backups import list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.disk_faults import list_part_files
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.operations import list_shard_ids, run_operation
from harness.retention import save_merged_events
from harness.single_shard import NODE_NAMES
from harness.snapshots import (
    quarantine_parts,
    quarantine_tie_of_large_group,
    restore_snapshot,
    save_snapshot,
)
from harness.upgrades import (
    finalize_upgrade,
    replace_binary,
    restart_processes,
    start_release_cluster,
)
from harness.waiting import wait_until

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


@mark_known_issue("a release 2 node does not look up the ties of its quarantined rows")
def test_quarantine_restore_by_a_release_2_node_keeps_the_tie_order(new_cluster, tmp_path):
    backup_directory = create_foreign_backup(tmp_path)
    start_release_cluster(new_cluster, 2, "--shards", 1)
    new_cluster.get_api().save_events(BATCHES[0])
    restart_processes(new_cluster, BINARY_PATH, "node-0", "node-1")
    new_cluster.wait_until_healthy()
    for path in list_stored_parts(backup_directory).values():
        shutil.copy(path, new_cluster.get_data_directory("node-2") / f"quarantine/{path.stem}.data")
    new_cluster.run_command("quarantine", "restore", "--allow-foreign")
    assert_order(new_cluster)


@mark_known_issue("a reinserted row can have the versions of a write after the rollback")
def test_backups_of_two_lost_histories_keep_the_tie_order(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    save_snapshot(new_cluster, tmp_path)
    for index, batch in enumerate(BATCHES):
        for write_index in range(200 * index):  # Advances the log.
            new_cluster.get_api().save_events([make_event("other", write_index)])
        new_cluster.get_api().save_events(batch)
        run_operation(new_cluster, "backup", tmp_path / STATUSES[index])
        restore_snapshot(new_cluster, tmp_path, should_recover=False)
    for status in STATUSES:
        run_operation(new_cluster, "restore", tmp_path / status)
    assert_order(new_cluster)


@mark_known_issue("a backup does not record the accepted losses of its source")
def test_restore_keeps_the_tie_order_after_a_rollback_of_an_accepted_loss(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    [shard_id] = list_shard_ids(cluster)
    save_merged_events(cluster, BATCHES[0])
    save_snapshot(cluster, tmp_path)
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name in NODE_NAMES:
        for path in list_part_files(cluster.get_data_directory(name)):
            path.unlink()
    cluster.start_processes(*NODE_NAMES)

    def try_accept_loss():
        cluster.run_command("accept-loss", "--shard", shard_id, "--yes", expected_exit_code=None)
        return not cluster.list_parts(0)

    wait_until(try_accept_loss, "the removal of the lost part")
    cluster.wait_until_healthy()
    cluster.get_api().save_events(BATCHES[1])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path)
    run_operation(cluster, "restore", tmp_path / "backups")
    assert_order(cluster)


@mark_known_issue("a quarantine may lack older ties, so only the order versions decide")
def test_quarantine_restore_orders_events_before_a_write_after_a_rollback(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    save_snapshot(new_cluster, tmp_path)
    for write_index in range(200):  # Advances the log.
        new_cluster.get_api().save_events([make_event("other", write_index)])
    save_merged_events(new_cluster, BATCHES[0])
    run_operation(new_cluster, "backup", tmp_path / "backups")
    restore_snapshot(new_cluster, tmp_path, should_recover=False)
    new_cluster.get_api().save_events(BATCHES[1])
    quarantine_parts(new_cluster, list_stored_parts(tmp_path / "backups").values())
    new_cluster.run_command("quarantine", "restore")
    assert_order(new_cluster)


@mark_known_issue("the stored ties of a batch must fit in one message")
def test_quarantine_restore_succeeds_beside_40_mb_of_ties(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    expected_count = quarantine_tie_of_large_group(new_cluster, tmp_path)
    result = new_cluster.run_command("quarantine", "restore", expected_exit_code=None)
    assert new_cluster.get_api().count_events() == expected_count, result.stderr
