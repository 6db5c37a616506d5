"""Upgraded coordinators run a backup on nodes of the previous release."""

from harness.backups import find_copier
from harness.commands import BINARY_PATH
from harness.operations import limit_transfers, submit_operation, wait_for_operation
from harness.retention import (
    DAY,
    make_aged_events,
    save_merged_events,
)
from harness.upgrades import restart_processes, start_previous_release
from harness.waiting import wait_until


def test_takeover_continues_a_backup_after_a_longer_retention(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_previous_release(cluster, "--shards", 1)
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
