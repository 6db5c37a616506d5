"""Restores after a rollback to a snapshot keep the order in which equal times were written."""

import pytest

from harness.operations import run_operation
from harness.retention import save_merged_events
from harness.snapshots import (
    recover_cluster,
    save_snapshot,
)
from harness.tie_order import (
    BATCHES,
    accept_loss_of_all_parts,
    assert_order,
    restore_quarantine_of_lost_history,
    restore_two_lost_histories,
    roll_back_accepted_loss,
    write_around_rollback,
)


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
