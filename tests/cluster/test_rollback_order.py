"""Restores after a rollback to a snapshot keep the order in which equal times were written."""

import shutil

import pytest

from harness.backups import get_failure, list_stored_parts
from harness.disk_faults import copy_directory
from harness.events import make_batch, make_event
from harness.operations import run_operation
from harness.retention import save_merged_events
from harness.snapshots import (
    quarantine_parts,
    recover_cluster,
    restore_snapshot,
    save_snapshot,
)
from harness.tie_order import (
    BATCHES,
    SHIPMENT_IDS,
    STATUSES,
    accept_loss_of_all_parts,
    advance_log,
    assert_order,
    restore_quarantine_of_lost_history,
    restore_two_lost_histories,
    roll_back_accepted_loss,
    write_around_rollback,
)
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release
from harness.waiting import wait_until


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def test_backups_of_two_lost_histories_keep_the_tie_order(cluster, tmp_path):
    restore_two_lost_histories(cluster, tmp_path)
    assert_order(cluster)


def test_quarantine_restore_orders_events_before_a_write_after_a_rollback(cluster, tmp_path):
    save_snapshot(cluster, tmp_path)
    restore_quarantine_of_lost_history(cluster, tmp_path)
    assert_order(cluster)


def test_restore_keeps_the_tie_order_after_a_rollback_of_an_accepted_loss(cluster, tmp_path):
    roll_back_accepted_loss(cluster, tmp_path)
    run_operation(cluster, "restore", tmp_path / "backups")
    assert_order(cluster)


def test_restore_orders_a_lost_epoch_before_a_write_despite_an_earlier_loss(cluster, tmp_path):
    save_merged_events(cluster, [event | {"status": "lost"} for event in BATCHES[0]])
    accept_loss_of_all_parts(cluster)
    save_snapshot(cluster, tmp_path)
    recover_cluster(cluster)  # The backup gets higher versions than the write after the rollback.
    write_around_rollback(cluster, tmp_path)
    run_operation(cluster, "restore", tmp_path / "backups")
    assert_order(cluster)


def test_restore_orders_a_lost_epoch_before_a_write_despite_a_loss_in_it(cluster, tmp_path):
    save_snapshot(cluster, tmp_path)
    recover_cluster(cluster)
    save_merged_events(cluster, [event | {"status": "lost"} for event in BATCHES[0]])
    accept_loss_of_all_parts(cluster)
    write_around_rollback(cluster, tmp_path)
    run_operation(cluster, "restore", tmp_path / "backups")
    assert_order(cluster)


def test_quarantine_restore_orders_events_of_a_lost_epoch_before_a_write(cluster, tmp_path):
    save_snapshot(cluster, tmp_path)
    recover_cluster(cluster)
    restore_quarantine_of_lost_history(cluster, tmp_path)
    assert_order(cluster)


def test_restore_orders_a_lost_epoch_between_a_regained_tie_and_a_write(cluster, tmp_path):
    save_merged_events(cluster, BATCHES[0])
    save_snapshot(cluster, tmp_path)
    recover_cluster(cluster)
    accept_loss_of_all_parts(cluster)
    cluster.get_api().save_events([event | {"status": "in_transit"} for event in BATCHES[0]])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path, should_recover=False)
    cluster.get_api().save_events(BATCHES[1])
    run_operation(cluster, "restore", tmp_path / "backups")
    for shipment_id in SHIPMENT_IDS:
        events = cluster.get_api().get_timeline(shipment_id, consistency="strong")["events"]
        assert [event["status"] for event in events] == ["picked_up", "in_transit", "delivered"]


def test_restore_keeps_the_tie_order_if_a_merge_precedes_the_undone_loss(cluster, tmp_path):
    cluster.get_api().save_events(BATCHES[0])
    save_snapshot(cluster, tmp_path)
    cluster.get_api().save_events(make_batch(2))
    wait_until(lambda: all(part["level"] for part in cluster.list_parts(0)), "an insert merge")
    accept_loss_of_all_parts(cluster)
    cluster.get_api().save_events(BATCHES[1])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path)
    run_operation(cluster, "restore", tmp_path / "backups")
    assert_order(cluster)


def restore_with_tie_order(cluster, tmp_path, tie_order):
    """Require a refusal that names the remedy, and then apply the remedy."""
    replace_binary(cluster)
    finalize_upgrade(cluster)
    assert f"--tie-order {tie_order}" in get_failure(cluster, "restore", tmp_path / "backups")
    run_operation(cluster, "restore", tmp_path / "backups", "--tie-order", tie_order)


@pytest.mark.parametrize("should_recover", [False, True])
def test_restore_keeps_the_tie_order_after_a_rollback_of_a_loss_in_version_3(
    new_cluster, tmp_path, should_recover
):
    start_previous_release(new_cluster, "--shards", 1)
    roll_back_accepted_loss(new_cluster, tmp_path, should_recover)
    restore_with_tie_order(new_cluster, tmp_path, "stored-first")
    assert_order(new_cluster)


@pytest.mark.parametrize("should_recover", [False, True])
def test_restore_orders_events_before_a_write_after_a_rollback_in_version_3(
    new_cluster, tmp_path, should_recover
):
    start_previous_release(new_cluster, "--shards", 1)
    save_snapshot(new_cluster, tmp_path)
    write_around_rollback(new_cluster, tmp_path)
    if should_recover:
        recover_cluster(new_cluster)
    restore_with_tie_order(new_cluster, tmp_path, "restored-first")
    assert_order(new_cluster)


def test_quarantine_restore_orders_events_before_a_write_after_a_rollback_in_version_3(
    new_cluster, tmp_path
):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    save_snapshot(cluster, tmp_path)
    write_around_rollback(cluster, tmp_path)
    replace_binary(cluster)
    finalize_upgrade(cluster)
    quarantine_parts(cluster, list_stored_parts(tmp_path / "backups").values())
    result = cluster.run_command("quarantine", "restore", expected_exit_code=1)
    assert "--tie-order restored-first" in result.stdout + result.stderr
    cluster.run_command("quarantine", "restore", "--tie-order", "restored-first")
    assert_order(cluster)


def test_purge_of_erased_rows_keeps_the_tie_order_of_a_copied_part(new_cluster, tmp_path):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    save_snapshot(cluster, tmp_path)
    write_around_rollback(cluster, tmp_path)
    replace_binary(cluster)
    finalize_upgrade(cluster)
    quarantine_parts(cluster, list_stored_parts(tmp_path / "backups").values())
    cluster.run_command("erase", SHIPMENT_IDS[0], "--wait")
    cluster.run_command("quarantine", "restore", "--tie-order", "restored-first")
    for shipment_id in SHIPMENT_IDS[1:]:
        events = cluster.get_api().get_timeline(shipment_id)["events"]
        assert [event["status"] for event in events] == STATUSES


def test_restore_needs_no_tie_order_if_its_backup_has_the_earlier_ties(new_cluster, tmp_path):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    save_merged_events(cluster, BATCHES[0])
    save_snapshot(cluster, tmp_path)
    cluster.get_api().save_events(BATCHES[1])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path)
    last_events = [event | {"status": "returned"} for event in BATCHES[0]]
    cluster.get_api().save_events(last_events)
    replace_binary(cluster)
    run_operation(cluster, "restore", tmp_path / "backups")
    for ties in zip(*BATCHES, last_events, strict=True):
        timeline = cluster.get_api().get_timeline(ties[0]["shipment_id"], consistency="strong")
        assert timeline["events"] == list(ties)


def test_restore_that_was_interrupted_between_two_ties_keeps_their_order(new_cluster, tmp_path):
    """A backup with only the first tie leaves the same state as such a restore."""
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    save_snapshot(cluster, tmp_path)
    advance_log(cluster)
    for status, batch in zip(STATUSES, BATCHES, strict=True):
        cluster.get_api().save_events(batch)
        run_operation(cluster, "backup", tmp_path / status)
    restore_snapshot(cluster, tmp_path, should_recover=False)
    cluster.get_api().save_events(BATCHES[0])
    last_events = [event | {"status": "returned"} for event in BATCHES[0]]
    cluster.get_api().save_events(last_events)
    replace_binary(cluster)
    finalize_upgrade(cluster)
    for status in STATUSES:
        run_operation(cluster, "restore", tmp_path / status, "--tie-order", "restored-first")
    for ties in zip(*BATCHES, last_events, strict=True):
        timeline = cluster.get_api().get_timeline(ties[0]["shipment_id"], consistency="strong")
        assert timeline["events"] == list(ties)


@pytest.mark.parametrize("new_statuses", [[], ["new"]])
def test_restore_beside_reused_versions_needs_the_finalize_and_keeps_shared_ties_first(
    new_cluster, tmp_path, new_statuses
):
    cluster = new_cluster
    ties = [make_event("ties", status=name) for name in ("shared", "lost", "resent", *new_statuses)]
    shared, lost, resent, *new = ties
    start_previous_release(cluster, "--shards", 1)
    cluster.get_api().save_events([shared])
    save_snapshot(cluster, tmp_path)
    advance_log(cluster)
    cluster.get_api().save_events([lost, resent])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path, should_recover=False)
    cluster.get_api().save_events([resent, *new])
    replace_binary(cluster)
    assert "waybill upgrade finalize" in get_failure(cluster, "restore", tmp_path / "backups")
    finalize_upgrade(cluster)
    for _ in range(2):
        run_operation(cluster, "restore", tmp_path / "backups", "--tie-order", "restored-first")
        assert cluster.get_api().get_timeline("ties", consistency="strong")["events"] == ties


def test_salvage_of_a_returned_copy_orders_events_after_a_resent_one(cluster, tmp_path):
    save_merged_events(cluster, BATCHES[0] + BATCHES[1])
    cluster.run_command("verify")
    data_directory = cluster.get_data_directory("node-1")
    copy_directory(data_directory / "parts", tmp_path / "parts")
    accept_loss_of_all_parts(cluster)
    cluster.get_api().save_events(BATCHES[0])
    cluster.run_command("local", "stop", "node-1")
    shutil.copytree(tmp_path / "parts", data_directory / "parts", dirs_exist_ok=True)
    cluster.start_processes("node-1")
    cluster.wait_until_healthy()
    cluster.run_command("accept-loss", "--shard", 1, "--yes")
    assert_order(cluster)


def test_descending_cursor_repeats_no_event_beside_a_restore_and_a_new_tie(new_cluster, tmp_path):
    cluster, api = new_cluster, new_cluster.get_api
    cluster.bring_up("--shards", 1)
    lost, kept, new = (make_event("ties", status=status) for status in ("lost", "kept", "new"))
    save_snapshot(cluster, tmp_path)
    api().save_events([lost])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path, should_recover=False)
    api().save_events([make_event("ties", -1), kept, lost])
    parameters = {"order": "desc", "limit": 2, "consistency": "strong"}
    cursor = api().get_timeline("ties", **parameters)["next_cursor"]
    api().save_events([new])
    run_operation(cluster, "restore", tmp_path / "backups")
    response = api().get_response("/v1/shipments/ties/events", cursor=cursor, **parameters)
    assert response.status_code == 400 or lost not in response.parse_json()["events"]
