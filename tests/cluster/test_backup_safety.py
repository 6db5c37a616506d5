"""Backups, restores and retention changes that must fail rather than do a part of their job."""

import contextlib
import os
import shlex
import shutil
import time

import pytest

from harness.backups import find_copier, get_failure, list_backup_names
from harness.commands import BINARY_PATH, run_waybill
from harness.operations import (
    cancel_operation,
    get_operation,
    get_refusal,
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.power_loss import find_skip_reason
from harness.retention import DAY, make_aged_events, save_merged_events
from harness.upgrades import restart_processes, start_release_1_cluster
from harness.waiting import wait_until

SKIP_REASON = find_skip_reason()


def test_restore_of_the_latest_does_not_join_a_running_one(shared_cluster, tmp_path):
    save_bulk_events(shared_cluster)
    run_operation(shared_cluster, "backup", tmp_path / "backups")
    with limit_transfers(shared_cluster):
        operation_id = submit_operation(shared_cluster, "restore", tmp_path / "backups")
        refusal = get_refusal(shared_cluster, "restore", tmp_path / "backups")
        cancel_operation(shared_cluster, operation_id)
    assert f"operation {operation_id} " in refusal


def test_directory_that_is_not_utf8_is_refused(shared_cluster, tmp_path):
    directory = tmp_path / os.fsdecode(b"caf\xe9")
    result = shared_cluster.run_command("backup", directory, "--wait", expected_exit_code=1)
    assert "not valid UTF-8" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_prune_reads_its_count_as_decimal(shared_cluster, tmp_path):
    directory = tmp_path / "backups"
    run_operation(shared_cluster, "backup", directory)
    [name] = list_backup_names(directory)
    for year in range(2001, 2011):
        for path in [*directory.glob(f"backups/{name}*"), *directory.glob(f"manifests/{name}*")]:
            shutil.copy(path, path.with_name(f"{year}{path.name[4:]}"))
    run_waybill("backup", "prune", directory, "--keep", "010")
    assert len(list_backup_names(directory)) == 10


@pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))
def test_restore_names_a_node_that_sees_an_outdated_copy(cluster, tmp_path):
    directory, copy_path, wrapper = tmp_path / "backups", tmp_path / "copy", tmp_path / "wrapper"
    run_operation(cluster, "backup", directory)
    shutil.copytree(directory, copy_path)
    run_operation(cluster, "backup", directory)
    mount = shlex.join(["mount", "--bind", str(copy_path), str(directory)])
    script = shlex.quote(f'{mount} && exec {shlex.quote(str(BINARY_PATH))} "$@"')
    wrapper.write_text(f'#!/bin/sh\nexec unshare --mount sh -c {script} sh "$@"\n')
    wrapper.chmod(0o755)
    cluster.run_command("local", "stop", "node-0")
    cluster.run_command("local", "start", "node-0", "--binary", wrapper)
    cluster.wait_until_healthy()
    assert "node-0" in get_failure(cluster, "restore", directory)


def test_upgraded_nodes_do_not_trust_release_1_coordinators(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_release_1_cluster(cluster, "--shards", 2)
    save_merged_events(cluster, make_aged_events(60, 100 * DAY))
    cluster.get_api().save_events(make_aged_events(10_000, DAY, random_byte_count=300))
    name = run_operation(cluster, "backup", directory)["backup"]["name"]
    # The command line checks the plan of a release 1 node.
    result = cluster.run_command("retention", "set", "30d", expected_exit_code=1)
    assert "permanently deletes" in result.stderr

    node_names = list(cluster.list_processes("node"))
    cluster.run_command("local", "stop", *node_names)
    cluster.run_command("local", "start", *node_names, "--binary", BINARY_PATH)
    cluster.wait_until_healthy()
    response = cluster.get_api().run_query("/v1/retention", {"duration": "30d"})
    assert "permanently deletes" in response.parse_error(409)["message"]
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "backup", tmp_path / "archive")
        assert "is a backup" in get_refusal(cluster, "retention", "set", "30d", "--yes")
        cancel_operation(cluster, operation_id)
    assert cluster.get_api().count_events() == 10_060

    (directory / "backups" / f"{name}.backup").unlink()
    max(directory.glob("manifests/*")).unlink()
    assert "lacks its descriptor" in get_failure(cluster, "restore", directory, name)


def test_upgraded_node_keeps_the_staged_part_of_a_release_1_copier(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_release_1_cluster(cluster, "--shards", 1)
    save_bulk_events(cluster)
    restart_processes(cluster, BINARY_PATH, "node-0")
    cluster.wait_until_healthy()
    with contextlib.ExitStack() as pause:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
            pause.enter_context(cluster.pause_processes(name))
        wait_for_operation(cluster, operation_id)
        assert list(directory.glob("staging/*"))
    wait_until(lambda: not find_copier(cluster, directory), "the end of the superseded task")
    run_waybill("backup", "verify", directory)


def start_mixed_cluster(cluster, *flags):
    """Start one shard of release 1 nodes, with upgraded coordinators."""
    start_release_1_cluster(cluster, "--shards", 1, *flags)
    save_bulk_events(cluster)
    restart_processes(cluster, BINARY_PATH, *cluster.list_processes("coordinator"))


@pytest.fixture
def mixed_cluster(new_cluster):
    start_mixed_cluster(new_cluster)
    return new_cluster


def test_release_1_copier_of_a_cancelled_backup_does_not_damage_the_next(mixed_cluster, tmp_path):
    cluster, directory = mixed_cluster, tmp_path / "backups"
    with contextlib.ExitStack() as pause:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
            pause.enter_context(cluster.pause_processes(name))
            # Before another replica can finish a part, which no node could verify.
            cancel_operation(cluster, operation_id)
        operation_id = submit_operation(cluster, "backup", directory)
        time.sleep(2)  # For a copy, which must not happen.
    wait_for_operation(cluster, operation_id)
    wait_until(lambda: not find_copier(cluster, directory), "the end of the cancelled task")
    run_waybill("backup", "verify", directory)


@pytest.mark.parametrize("has_upgraded_node", [False, True])
def test_backup_after_an_unthrottled_cancellation_is_intact_or_refused(
    new_cluster, tmp_path, has_upgraded_node
):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_mixed_cluster(cluster, "--spare-nodes=1")
    if has_upgraded_node:
        restart_processes(cluster, BINARY_PATH, "node-3")
        cluster.wait_until_healthy()
    with contextlib.ExitStack() as pause:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
            pause.enter_context(cluster.pause_processes(name))
        cancel_operation(cluster, operation_id)
        operation_id = submit_operation(cluster, "backup", directory)
        time.sleep(2)  # For a copy, which must not happen.
    cluster.run_command("operations", "wait", operation_id, expected_exit_code=None)
    wait_until(lambda: not find_copier(cluster, directory), "the end of the cancelled task")
    operation = get_operation(cluster, operation_id)
    if operation["state"] != "done":
        assert not has_upgraded_node, operation
        assert operation["state"] == "failed" and "upgrade a node" in operation["error"]
        restart_processes(cluster, BINARY_PATH, "node-3")
        cluster.wait_until_healthy()
        run_operation(cluster, "backup", directory)
    run_waybill("backup", "verify", directory)


def test_takeover_does_not_fail_a_backup_beside_a_dead_release_1_node(mixed_cluster, tmp_path):
    cluster, directory = mixed_cluster, tmp_path / "backups"
    cluster.kill_processes("node-2")
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "backup", directory)
        wait_until(lambda: find_copier(cluster, directory), "a staged part")
        coordinators = cluster.get_status()["coordinators"]
        cluster.kill_processes(*[row["name"] for row in coordinators if row["active"]])
    wait_for_operation(cluster, operation_id)


def test_backup_waits_for_a_paused_release_1_copier(mixed_cluster, tmp_path):
    cluster, directory = mixed_cluster, tmp_path / "backups"
    with contextlib.ExitStack() as pause:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
            pause.enter_context(cluster.pause_processes(name))

        def find_finished_copy():
            operation = get_operation(cluster, operation_id)
            has_copied = operation["state"] != "running" or "1 of 1" in operation["activity"]
            return has_copied and operation

        wait_until(find_finished_copy, "the copy by another replica")
        time.sleep(2)  # For a commit, which must not happen.
        assert get_operation(cluster, operation_id)["state"] == "running"
    wait_for_operation(cluster, operation_id)
    wait_until(lambda: not find_copier(cluster, directory), "the end of the superseded task")
    run_waybill("backup", "verify", directory)


def test_backup_to_another_directory_does_not_hide_an_aborted_one(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_release_1_cluster(cluster, "--shards", 1)
    for age in (1, 3, 5, 7):
        save_merged_events(cluster, make_aged_events(200, age * DAY, 4096))
    restart_processes(cluster, BINARY_PATH, *cluster.list_processes("coordinator"))

    def list_part_files():
        return list(directory.glob("parts/**/*.part"))

    def has_progressed():
        has_failed = get_operation(cluster, operation_id)["state"] == "failed"
        return has_failed or len(list_part_files()) > len(part_files)

    with limit_transfers(cluster, "300KiB/s"):
        operation_id = submit_operation(cluster, "backup", directory)
        wait_until(list_part_files, "a finished part")
        cancel_operation(cluster, operation_id)
    run_operation(cluster, "backup", tmp_path / "other")
    part_files = list_part_files()
    part_files[0].write_bytes(bytes(part_files[0].stat().st_size))
    with limit_transfers(cluster, "200KiB/s"):
        operation_id = submit_operation(cluster, "backup", directory)
        wait_until(has_progressed, "another finished part")
        coordinators = cluster.get_status()["coordinators"]
        cluster.kill_processes(*(row["name"] for row in coordinators if row["active"]))
    assert "empty directory" in wait_for_operation(cluster, operation_id, "failed")["error"]
