"""Upgraded coordinators run a backup on release 1 nodes, after a takeover or an aborted backup."""

import contextlib
import time

import pytest

from harness.backups import find_copier, list_stored_parts
from harness.commands import BINARY_PATH, run_waybill
from harness.disk_faults import flip_bit
from harness.failing_io import FailingIo
from harness.operations import (
    cancel_operation,
    get_operation,
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.releases import get_release_binary
from harness.retention import DAY, make_aged_events, save_merged_events
from harness.upgrades import restart_processes, start_release_1_cluster
from harness.waiting import wait_until

# Over twice the lease of a task.
PAUSE_SECONDS = 25
RETAINED_OPERATION_COUNT = 128


@pytest.fixture
def cluster(new_cluster):
    start_release_1_cluster(new_cluster, "--shards", 1)
    save_bulk_events(new_cluster)
    restart_processes(new_cluster, BINARY_PATH, *new_cluster.list_processes("coordinator"))
    return new_cluster


def kill_appender(cluster):
    coordinators = cluster.get_status()["coordinators"]
    cluster.kill_processes(*[row["name"] for row in coordinators if row["active"]])


@pytest.mark.parametrize("interruption", ["takeover", "cancellation"])
def test_backup_waits_for_an_unknown_copier_beyond_its_lease(cluster, tmp_path, interruption):
    """The copier could replace a part of a finished backup with zeros when it resumes."""
    directory = tmp_path / "backups"
    with contextlib.ExitStack() as pause:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
            pause.enter_context(cluster.pause_processes(name))
            if interruption == "takeover":
                # Otherwise the successor may give that node a task of its own.
                wait_until(
                    lambda: cluster.get_replica_state(name) == "down", f"the timeout of {name}"
                )
                kill_appender(cluster)
            else:
                cancel_operation(cluster, operation_id)
        if interruption == "cancellation":
            run_operation(cluster, "backup", tmp_path / "empty")
            operation_id = submit_operation(cluster, "backup", directory)
        time.sleep(PAUSE_SECONDS)
        assert get_operation(cluster, operation_id)["state"] == "running"
    wait_for_operation(cluster, operation_id)
    wait_until(lambda: not find_copier(cluster, directory), "the end of the superseded task")
    run_waybill("backup", "verify", directory)


def test_takeover_during_the_check_waits_for_a_silent_release_1_node(cluster, tmp_path):
    """An older coordinator starts copy tasks before it logs the end of the check."""
    directory, failing_io = tmp_path / "backups", FailingIo(tmp_path / "rule")
    names = "node-0", "node-1"
    cluster.run_command("local", "stop", *names)
    cluster.run_command(
        "local", "start", *names, "--binary", BINARY_PATH, environment=failing_io.environment
    )
    cluster.wait_until_healthy()
    with cluster.pause_processes("node-2"):
        wait_until(lambda: cluster.get_replica_state("node-2") == "down", "the timeout of node-2")
        failing_io.start_hanging("sync", f"{directory}*")
        try:
            operation_id = submit_operation(cluster, "backup", directory)
            kill_appender(cluster)
        finally:
            failing_io.stop_failures()
        wait_until(lambda: list_stored_parts(directory), "a finished part")
        time.sleep(3)
        assert get_operation(cluster, operation_id)["state"] == "running"
    wait_for_operation(cluster, operation_id)
    run_waybill("backup", "verify", directory)


def test_takeover_after_an_aborted_backup_does_not_fail_a_new_directory(cluster, tmp_path):
    directory = tmp_path / "backups"
    save_merged_events(cluster, make_aged_events(10, DAY))
    with limit_transfers(cluster):
        cancel_operation(cluster, submit_operation(cluster, "backup", tmp_path / "other"))
    with limit_transfers(cluster, "200KiB/s"):
        operation_id = submit_operation(cluster, "backup", directory)
        wait_until(lambda: list_stored_parts(directory), "a finished part")
        kill_appender(cluster)
        # The next attempt at the range reuses that part.
        name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
        cluster.kill_processes(name)
        cluster.run_command("local", "start", name, "--binary", get_release_binary(1))
    assert wait_for_operation(cluster, operation_id)["backup"]["reused_parts"] > 0
    run_waybill("backup", "verify", directory)


def test_later_operations_do_not_hide_an_aborted_backup(cluster, tmp_path):
    directory = tmp_path / "backups"
    save_merged_events(cluster, make_aged_events(10, DAY))
    with limit_transfers(cluster, "200KiB/s"):
        operation_id = submit_operation(cluster, "backup", directory)
        [path] = wait_until(lambda: list_stored_parts(directory), "a finished part").values()
        cancel_operation(cluster, operation_id)
    flip_bit(path, 100)
    for _ in range(RETAINED_OPERATION_COUNT + 2):
        cluster.run_command("node", "undrain", "node-0")
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "backup", directory)
        wait_until(lambda: find_copier(cluster, directory), "a staged part")
        kill_appender(cluster)
    assert "empty directory" in wait_for_operation(cluster, operation_id, "failed")["error"]
