"""Upgraded coordinators inherit a backup during which release 2 has moved the retention cutoff."""

import datetime

import pytest

from harness.backups import find_copier, list_backup_names
from harness.commands import BINARY_PATH
from harness.operations import limit_transfers, run_operation, submit_operation, wait_for_operation
from harness.retention import (
    DAY,
    get_current_time,
    get_cutoff,
    make_aged_events,
    save_merged_events,
)
from harness.single_shard import NODE_NAMES
from harness.upgrades import restart_processes, start_release_cluster
from harness.waiting import wait_until


@pytest.mark.parametrize("upgraded_nodes", [[], NODE_NAMES], ids=["old_nodes", "upgraded_nodes"])
def test_inherited_backup_fails_if_the_cutoff_has_moved(new_cluster, tmp_path, upgraded_nodes):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_release_cluster(cluster, 2, "--shards", 1)
    restart_processes(cluster, BINARY_PATH, *upgraded_nodes)
    cluster.wait_until_healthy()
    cluster.get_api().save_events(make_aged_events(10, datetime.timedelta(seconds=1)))
    first_name = run_operation(cluster, "backup", directory)["backup"]["name"]
    cluster.run_command("retention", "set", "30min", "--yes")
    deletion_lock = directory / "locks" / f"{1:016x}-deletion"
    deletion_lock.touch()
    operation_id = submit_operation(cluster, "backup", directory)
    expiry_time = get_current_time() - datetime.timedelta(minutes=30)
    wait_until(lambda: get_cutoff(cluster) > expiry_time, "a later cutoff")
    restart_processes(cluster, BINARY_PATH, *cluster.list_processes("coordinator"))
    deletion_lock.unlink()
    assert "expire while" in wait_for_operation(cluster, operation_id, "failed")["error"]
    assert list_backup_names(directory) == [first_name]
    assert run_operation(cluster, "backup", directory)["backup"]["events"] == 10


def test_takeover_continues_a_backup_after_a_longer_retention(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_release_cluster(cluster, 2, "--shards", 1)
    restart_processes(cluster, BINARY_PATH, *cluster.list_processes("coordinator"))
    for duration in ("30d", "90d"):
        cluster.run_command("retention", "set", duration, "--yes")
    save_merged_events(cluster, make_aged_events(200, DAY, 10_000))
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "backup", directory)
        wait_until(lambda: find_copier(cluster, directory), "a staged part")
        coordinators = cluster.get_status()["coordinators"]
        cluster.kill_processes(*[row["name"] for row in coordinators if row["active"]])
    assert wait_for_operation(cluster, operation_id)["backup"]["events"] == 200
