"""Restores that give equal times a wrong order."""

from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import run_operation
from harness.retention import save_merged_events
from harness.snapshots import restore_snapshot, save_snapshot
from harness.tie_order import BATCHES, accept_loss_of_all_parts, assert_order
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release


@mark_known_issue("a regained tie has the same evidence as one written after the rollback")
def test_restore_keeps_the_tie_order_after_a_rollback_of_a_loss_in_version_3(new_cluster, tmp_path):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    save_merged_events(cluster, BATCHES[0])
    save_snapshot(cluster, tmp_path)
    accept_loss_of_all_parts(cluster)
    cluster.get_api().save_events(BATCHES[1])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path, should_recover=False)
    replace_binary(cluster)
    finalize_upgrade(cluster)
    run_operation(cluster, "restore", tmp_path / "backups")
    with expect_known_issue():
        assert_order(cluster)
