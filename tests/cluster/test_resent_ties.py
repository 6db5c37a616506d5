"""A lost event that a client has sent again returns to its position when its first copy does."""

import shutil

from harness.disk_faults import copy_directory
from harness.retention import save_merged_events
from harness.snapshots import restore_snapshot, save_snapshot
from harness.tie_order import BATCHES, accept_loss_of_all_parts, assert_order, has_expected_order
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release
from harness.waiting import wait_until


def return_insert_part_after_a_resend(cluster, tmp_path):
    """Start node-2 with the only copy of both batches, after `recover` and a resend of one."""
    save_snapshot(cluster, tmp_path)
    cluster.get_api().save_events(BATCHES[0] + BATCHES[1])
    api = cluster.get_api("node-2")
    wait_until(lambda: api.count_events() == 2 * len(BATCHES[0]), "the copy on node-2")
    cluster.kill_processes("node-2")
    copy_directory(cluster.get_data_directory("node-2"), tmp_path / "node-2")
    restore_snapshot(cluster, tmp_path)
    assert cluster.get_api().save_events(BATCHES[0])["duplicates"] == 0
    cluster.kill_processes("node-2")
    copy_directory(tmp_path / "node-2", cluster.get_data_directory("node-2"))
    cluster.start_processes("node-2")
    wait_until(lambda: cluster.get_api().count_events() == 2 * len(BATCHES[0]), "the reinsertion")


def test_insert_part_of_a_lost_log_orders_a_resent_tie(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    return_insert_part_after_a_resend(new_cluster, tmp_path)
    wait_until(lambda: has_expected_order(new_cluster), "the order of the first commit")


def test_finalize_orders_a_tie_that_was_resent_before_its_part_returned(new_cluster, tmp_path):
    start_previous_release(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    return_insert_part_after_a_resend(new_cluster, tmp_path)
    finalize_upgrade(new_cluster)
    wait_until(lambda: has_expected_order(new_cluster), "the order of the first commit")


def test_salvage_that_must_move_a_tie_asks_for_the_finalize(new_cluster, tmp_path):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    save_merged_events(cluster, BATCHES[0] + BATCHES[1])
    cluster.run_command("verify")
    data_directory = cluster.get_data_directory("node-1")
    copy_directory(data_directory / "parts", tmp_path / "parts")
    accept_loss_of_all_parts(cluster)
    replace_binary(cluster)
    cluster.get_api().save_events(BATCHES[0])
    cluster.run_command("local", "stop", "node-1")
    shutil.copytree(tmp_path / "parts", data_directory / "parts", dirs_exist_ok=True)
    cluster.start_processes("node-1")
    cluster.wait_until_healthy()
    command = ["accept-loss", "--shard", 1, "--yes"]
    result = cluster.run_command(*command, expected_exit_code=1)
    assert "waybill upgrade finalize" in result.stdout + result.stderr
    assert cluster.get_api().count_events() == 2 * len(BATCHES[0])
    finalize_upgrade(cluster)
    cluster.run_command(*command)
    assert_order(cluster)
