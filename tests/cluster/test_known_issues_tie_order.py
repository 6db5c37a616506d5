"""Restores that do not keep the order of equal times around a stored event."""

import shutil

from harness.backups import list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.events import make_batch
from harness.known_issues import mark_known_issue
from harness.operations import run_operation
from harness.retention import save_merged_events
from harness.snapshots import (
    quarantine_tie_of_large_group,
    recover_cluster,
    restore_snapshot,
    save_snapshot,
)
from harness.tie_order import (
    BATCHES,
    SHIPMENT_IDS,
    accept_loss_of_all_parts,
    assert_order,
    restore_quarantine_of_lost_history,
    restore_two_lost_histories,
    roll_back_accepted_loss,
)
from harness.upgrades import (
    finalize_upgrade,
    replace_binary,
    restart_processes,
    start_release_cluster,
)
from harness.waiting import wait_until


def create_backup(cluster, tmp_path):
    for batch in BATCHES:
        save_merged_events(cluster, batch)
    run_operation(cluster, "backup", tmp_path / "backups")
    return tmp_path / "backups"


def create_foreign_backup(tmp_path):
    with reserve_cluster(tmp_path / "source") as source:
        start_release_cluster(source, 2, "--shards", 1)
        return create_backup(source, tmp_path)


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


@mark_known_issue("before cluster version 3, no version tells which history was the later one")
def test_backups_of_two_lost_histories_keep_the_tie_order_in_version_2(new_cluster, tmp_path):
    start_release_cluster(new_cluster, 2, "--shards", 1)
    replace_binary(new_cluster)
    restore_two_lost_histories(new_cluster, tmp_path)
    assert_order(new_cluster)


@mark_known_issue("a backup of release 2 does not record the accepted losses of its source")
def test_release_2_backup_keeps_the_tie_order_after_a_rollback_of_a_loss(new_cluster, tmp_path):
    start_release_cluster(new_cluster, 2, "--shards", 1)
    roll_back_accepted_loss(new_cluster, tmp_path)
    replace_binary(new_cluster)
    run_operation(new_cluster, "restore", tmp_path / "backups")
    assert_order(new_cluster)


@mark_known_issue("a quarantine may lack older ties, so only the order versions decide")
def test_quarantine_restore_orders_events_of_a_lost_epoch_before_a_write(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    save_snapshot(new_cluster, tmp_path)
    recover_cluster(new_cluster)
    restore_quarantine_of_lost_history(new_cluster, tmp_path)
    assert_order(new_cluster)


@mark_known_issue("the stored ties of a batch must fit in one message")
def test_quarantine_restore_succeeds_beside_40_mb_of_ties(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    expected_count = quarantine_tie_of_large_group(new_cluster, tmp_path)
    result = new_cluster.run_command("quarantine", "restore", expected_exit_code=None)
    assert new_cluster.get_api().count_events() == expected_count, result.stderr


@mark_known_issue("a regained tie is no lower bound for the order version of a restored one")
def test_restore_orders_a_lost_epoch_between_a_regained_tie_and_a_write(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    save_merged_events(new_cluster, BATCHES[0])
    save_snapshot(new_cluster, tmp_path)
    recover_cluster(new_cluster)
    accept_loss_of_all_parts(new_cluster)
    new_cluster.get_api().save_events([event | {"status": "in_transit"} for event in BATCHES[0]])
    run_operation(new_cluster, "backup", tmp_path / "backups")
    restore_snapshot(new_cluster, tmp_path, should_recover=False)
    new_cluster.get_api().save_events(BATCHES[1])
    run_operation(new_cluster, "restore", tmp_path / "backups")
    for shipment_id in SHIPMENT_IDS:
        events = new_cluster.get_api().get_timeline(shipment_id, consistency="strong")["events"]
        assert [event["status"] for event in events] == ["picked_up", "in_transit", "delivered"]


@mark_known_issue("RemoveRegainedTies recognizes only the lost part, not the inputs of its merge")
def test_restore_keeps_the_tie_order_if_a_merge_precedes_the_undone_loss(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    new_cluster.get_api().save_events(BATCHES[0])
    save_snapshot(new_cluster, tmp_path)
    new_cluster.get_api().save_events(make_batch(2))
    wait_until(lambda: all(part["level"] for part in new_cluster.list_parts(0)), "an insert merge")
    accept_loss_of_all_parts(new_cluster)
    new_cluster.get_api().save_events(BATCHES[1])
    run_operation(new_cluster, "backup", tmp_path / "backups")
    restore_snapshot(new_cluster, tmp_path)
    run_operation(new_cluster, "restore", tmp_path / "backups")
    assert_order(new_cluster)
