"""Backups and restores on real processes."""

import contextlib
import json
import os
import shlex
import shutil

import pytest

from harness.backups import (
    export_lines,
    find_copier,
    get_failure,
    list_backup_names,
    list_stored_parts,
    wait_for_progress,
)
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH, run_on_terminal, run_tool, run_waybill, run_waybill_json
from harness.disk_faults import describe_directory, flip_bit
from harness.events import assert_stored_once, make_batch
from harness.load import run_load
from harness.operations import (
    cancel_operation,
    get_operation,
    get_refusal,
    limit_transfers,
    list_shard_ids,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.power_loss import find_skip_reason, mount_file_system
from harness.retention import DAY, get_retention, make_aged_events
from harness.scenarios import list_part_ids, wait_for_insert_merges
from harness.units import MIB
from harness.waiting import wait_until

NO_JOURNAL_FLAGS = ("-O", "^has_journal")
SKIP_REASON = find_skip_reason()
needs_mounts = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))


@pytest.fixture(scope="module")
def source(shared_cluster):
    """Two shards with 4 MiB of events."""
    save_bulk_events(shared_cluster)
    return shared_cluster


@pytest.fixture
def target(tmp_path):
    """An empty cluster with another shard count."""
    with reserve_cluster(tmp_path / "target") as cluster:
        cluster.bring_up("--shards", 3)
        yield cluster


@pytest.fixture
def directory(tmp_path):
    yield tmp_path / "backups"
    shutil.rmtree(tmp_path / "backups", ignore_errors=True)


def kill_worker_and_coordinator(cluster):
    """Restart the node that has the first shard's task, and the appending coordinator."""
    [coordinator] = [row["name"] for row in cluster.get_status()["coordinators"] if row["active"]]
    names = [cluster.list_replica_nodes(0)[-1], coordinator]
    cluster.kill_processes(*names)
    cluster.start_processes(*names)


def assert_serving(cluster):
    for name in cluster.list_processes("node"):
        api, events = cluster.get_api(name), make_batch(20)
        assert api.save_events(events)["inserted"] == len(events)
        assert api.get_timeline(events[0]["shipment_id"])["events"] == events[:1]


def test_backup_under_load_and_faults_restores_every_earlier_event(
    cluster, target, directory, tmp_path
):
    save_bulk_events(cluster)
    with run_load([cluster.get_api("node-0").url], tmp_path):
        earlier_lines = export_lines(cluster)
        with limit_transfers(cluster, "256KiB/s"):
            operation_id = submit_operation(cluster, "backup", directory)
            wait_for_progress(cluster, operation_id)
            run_operation(cluster, "shard", "split", list_shard_ids(cluster)[0])
            wait_for_insert_merges(cluster, 0)
            kill_worker_and_coordinator(cluster)
            assert get_operation(cluster, operation_id)["state"] == "running"
        backup = wait_for_operation(cluster, operation_id)["backup"]
    assert run_waybill_json("backup", "verify", directory)["ok"]
    assert run_waybill_json("backup", "list", directory)["backups"][0]["hash_ranges"] == 3
    run_operation(target, "shard", "split", list_shard_ids(target)[-1])

    with limit_transfers(target, "512KiB/s"):
        operation_id = submit_operation(target, "restore", directory)
        wait_for_progress(target, operation_id)
        kill_worker_and_coordinator(target)
        assert get_operation(target, operation_id)["state"] == "running"
    restore = wait_for_operation(target, operation_id)["restore"]
    restored_lines = export_lines(target)
    assert earlier_lines <= restored_lines <= export_lines(cluster)
    assert restore["inserted"] == backup["events"] == len(restored_lines)
    assert restore["duplicates"] == 0

    repeated_restore = run_operation(target, "restore", directory)["restore"]
    assert (repeated_restore["inserted"], repeated_restore["duplicates"]) == (0, backup["events"])


def test_incremental_backups_share_parts_and_are_deleted_safely(source, target, directory):
    first_lines = export_lines(source)
    first = run_operation(source, "backup", directory)["backup"]
    assert (first["events"], first["reused_parts"]) == (len(first_lines), 0)
    first_files = describe_directory(directory / "parts")
    first_ids = list_stored_parts(directory).keys()
    new_events = make_batch(100)
    source.get_api().save_events(new_events)
    live_ids = list_part_ids(source, 0) | list_part_ids(source, 1)

    operation = run_operation(source, "backup", os.path.relpath(directory))
    second = operation["backup"]
    new_paths = [path for id_, path in list_stored_parts(directory).items() if id_ not in first_ids]
    assert second["reused_parts"] == len(live_ids & first_ids) > 0
    assert second["copied_parts"] == len(new_paths) > 0
    assert operation["copied_bytes"] == sum(path.stat().st_size for path in new_paths)
    assert operation["copied_bytes"] < first["bytes"] / 10
    second_files = describe_directory(directory / "parts")
    assert all(second_files[name] == state for name, state in first_files.items() if state[1])
    assert list_backup_names(directory) == [first["name"], second["name"]]

    run_operation(target, "restore", directory, first["name"])
    assert export_lines(target) == first_lines
    for arguments in (("prune", directory, "--keep=1"), ("delete", directory, first["name"])):
        output = run_on_terminal("backup", *arguments, input_text="no\n", expected_exit_code=1)
        assert first["name"] in output and "not confirmed" in output
    assert list_backup_names(directory) == [first["name"], second["name"]]
    result = run_waybill_json("backup", "prune", directory, "--keep=1")
    assert result["deleted"] == [first["name"]]
    assert len(list_stored_parts(directory)) == second["parts"]
    restore = run_operation(target, "restore", directory)["restore"]
    assert (restore["name"], restore["inserted"]) == (second["name"], len(new_events))
    assert_stored_once(target.get_api().export_events(), new_events)

    assert "holds the backups of cluster" in get_failure(target, "backup", directory)
    run_on_terminal("backup", "delete", directory, second["name"], "--yes")
    assert list_stored_parts(directory) == {}
    assert "no complete backup" in get_failure(target, "restore", directory)


def test_damaged_or_missing_file_fails_verification_and_restore(source, directory):
    name = run_operation(source, "backup", directory)["backup"]["name"]
    path = max(list_stored_parts(directory).values(), key=lambda path: path.stat().st_size)
    for damage in (lambda: flip_bit(path, path.stat().st_size // 2), path.unlink):
        damage()
        report = run_waybill_json("backup", "verify", directory, expected_exit_code=1)
        [error] = report["backups"][0]["errors"]
        assert str(path) in error
        assert str(path) in get_failure(source, "restore", directory)
    # The next backup copies the part again, which also repairs the earlier one.
    run_operation(source, "backup", directory)
    run_waybill("backup", "verify", directory, name)


def test_prune_keeps_earlier_backups_while_the_latest_lacks_a_part(source, directory):
    names = [run_operation(source, "backup", directory)["backup"]["name"]]
    first_paths = set(list_stored_parts(directory).values())
    source.get_api().save_events(make_batch(100))
    names.append(run_operation(source, "backup", directory)["backup"]["name"])
    path = min(set(list_stored_parts(directory).values()) - first_paths)
    for damage in (lambda: os.truncate(path, 10), path.unlink):
        damage()
        result = run_waybill(
            "backup", "prune", directory, "--keep=1", "--yes", expected_exit_code=1
        )
        assert path.name in result.stderr
        assert list_backup_names(directory) == names


def test_superseded_copier_changes_nothing(cluster, directory):
    save_bulk_events(cluster)
    with contextlib.ExitStack() as pause:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
            pause.enter_context(cluster.pause_processes(name))
        wait_for_operation(cluster, operation_id)
        state = describe_directory(directory)
    wait_until(lambda: cluster.get_api(name).is_ready(), f"the return of {name}")
    wait_until(lambda: not find_copier(cluster, directory), "the end of the superseded task")
    run_waybill("backup", "verify", directory)
    assert describe_directory(directory) == state


def test_backup_copies_a_damaged_part_again(source, target, directory):
    first = run_operation(source, "backup", directory)["backup"]
    path = max(list_stored_parts(directory).values(), key=lambda path: path.stat().st_size)
    intact_bytes = path.read_bytes()
    for offset in (0, len(intact_bytes) // 2, len(intact_bytes) - 1):
        flip_bit(path, offset)
        assert run_operation(source, "backup", directory)["backup"]["reused_parts"] > 0
        assert path.read_bytes() == intact_bytes
    run_waybill("backup", "verify", directory, first["name"])
    run_operation(target, "restore", directory)
    assert export_lines(target) == export_lines(source)


def test_restore_saves_the_readable_events_of_a_damaged_part(source, target, directory):
    event_count = run_operation(source, "backup", directory)["backup"]["events"]
    path = max(list_stored_parts(directory).values(), key=lambda path: path.stat().st_size)
    # The part has about four sections. The index at the end of one can be damaged without a loss.
    flip_bit(path, path.stat().st_size * 3 // 8)
    operation = target.run_json_command("restore", directory, "--wait", expected_exit_code=1)
    lines = export_lines(target)
    assert lines < export_lines(source) and len(lines) > 0.9 * event_count
    assert (operation["restore"]["inserted"], operation["restore"]["duplicates"]) == (len(lines), 0)
    assert f"{len(lines)} of its {event_count} events" in operation["error"]
    assert str(path) in operation["error"]


@pytest.mark.parametrize("pattern", ["backups/*", "WAYBILL_BACKUP"])
def test_restore_needs_neither_descriptor_nor_identity(source, target, directory, pattern):
    run_operation(source, "backup", directory)
    source.get_api().save_events(make_batch(10))
    backup = run_operation(source, "backup", directory)["backup"]
    path = max(directory.glob(pattern))
    for damage in (lambda: flip_bit(path, path.stat().st_size - 1), path.unlink):
        damage()
        run_waybill("backup", "list", directory, expected_exit_code=int(path.suffix == ".backup"))
        assert path.name in run_waybill("backup", "verify", directory, expected_exit_code=1).stdout
        operation = target.run_json_command("restore", directory, "--wait", expected_exit_code=1)
        restore = operation["restore"]
        assert path.name in operation["error"] and restore["name"] == backup["name"]
        assert restore["inserted"] + restore["duplicates"] == backup["events"]
        assert export_lines(target) == export_lines(source)


def test_expired_events_are_neither_backed_up_nor_restored(source, target, directory):
    old_events, new_events = make_aged_events(60, 20 * DAY), make_aged_events(30, DAY)
    target.get_api().save_events(old_events + new_events)
    assert run_operation(target, "backup", directory)["backup"]["events"] == 90
    target.run_command("retention", "set", "10d", "--yes")
    wait_until(lambda: get_retention(target)["cutoff"], "the cutoff of every shard")
    restore = run_operation(target, "restore", directory)["restore"]
    assert (restore["inserted"], restore["duplicates"], restore["expired"]) == (0, 30, 60)

    assert run_operation(target, "backup", directory)["backup"]["events"] == 30
    assert run_operation(source, "restore", directory)["restore"]["inserted"] == 30
    assert source.get_api().get_timeline(old_events[0]["shipment_id"])["events"] == []


def test_cancellation(source, directory):
    with limit_transfers(source):
        operation_id = submit_operation(source, "backup", directory)
        wait_until(lambda: list(directory.glob("staging/*.partial")), "a staged part")
        assert "another backup" in get_refusal(source, "backup", directory)
        refusal = run_waybill("backup", "prune", directory, expected_exit_code=1)
        assert "running backup" in refusal.stderr
        assert "hash ranges are done" in source.run_command("operations", "list").stdout
        assert cancel_operation(source, operation_id)["state"] == "cancelled"
    assert list_backup_names(directory) == []
    assert [*directory.glob("locks/*"), *directory.glob("staging/*")] == []

    run_operation(source, "backup", directory)
    with limit_transfers(source):
        operation_id = submit_operation(source, "restore", directory)
        wait_until(lambda: get_operation(source, operation_id)["steps"][0]["done"], "the inserts")
        restore = cancel_operation(source, operation_id)["restore"]
    assert restore["duplicates"] < restore["events"]


def test_bad_paths_change_nothing(source, tmp_path):
    (tmp_path / "documents").mkdir()
    (tmp_path / "documents/letter").write_text("text")
    (tmp_path / "link").symlink_to(source.get_data_directory("node-3"))
    state = describe_directory(tmp_path / "documents")
    for path, expected_text in [
        (tmp_path / "documents", "neither empty nor a backup directory"),
        (tmp_path / "documents/letter", "Not a directory"),
        (source.get_data_directory("node-1") / "backups", "data directory of a node"),
        (source.get_data_directory("etcd-0") / "backups", "data directory of an etcd member"),
        (tmp_path / "link/backups", "data directory of a node"),
    ]:
        assert expected_text in get_failure(source, "backup", path)
    assert "not a backup directory" in get_failure(source, "restore", tmp_path / "absent")
    assert "control characters" in get_refusal(source, "backup", tmp_path / "a\nb")
    response = source.get_api().run_query("/v1/operations", {"kind": "backup", "directory": "a"})
    assert "absolute path" in response.parse_error(400)["message"]
    assert describe_directory(tmp_path / "documents") == state
    assert [*source.directory.glob("*/data/backups"), *tmp_path.glob("a*")] == []


def test_backup_root_and_absent_node(new_cluster, tmp_path):
    root = tmp_path / "root"
    new_cluster.directory.mkdir()
    (new_cluster.directory / "node.toml").write_text(f"backup_root = {json.dumps(str(root))}\n")
    new_cluster.bring_up("--shards", 1)
    assert "backup root is unusable" in get_failure(new_cluster, "backup", root / "a")
    root.mkdir()
    assert "outside the backup root" in get_failure(new_cluster, "backup", root / "../outside")
    assert not (tmp_path / "outside").exists()
    new_cluster.kill_processes("node-0")
    assert run_operation(new_cluster, "backup", root / "a")["backup"]["events"] == 0
    assert run_operation(new_cluster, "restore", root / "a")["restore"]["inserted"] == 0


@needs_mounts
def test_full_file_system_fails_only_the_backup(source, directory):
    pids = source.get_pids()
    with mount_file_system(directory, 2 * MIB, *NO_JOURNAL_FLAGS):
        assert "No space left on device" in get_failure(source, "backup", directory)
        assert list_backup_names(directory) == []
        assert_serving(source)
    assert source.get_pids() == pids
    assert not any(node["disk_full"] for node in source.get_status()["nodes"])


@needs_mounts
def test_hung_file_system_stalls_only_the_backup(source, directory):
    with mount_file_system(directory, 64 * MIB, *NO_JOURNAL_FLAGS):
        with limit_transfers(source):
            operation_id = submit_operation(source, "backup", directory)
            wait_until(lambda: list(directory.glob("staging/*.partial")), "a staged part")
            run_tool("fsfreeze", "--freeze", directory)
        try:
            assert_serving(source)
            assert source.get_status()["healthy"]
            assert cancel_operation(source, operation_id)["state"] == "cancelled"
            assert_serving(source)
        finally:
            run_tool("fsfreeze", "--unfreeze", directory)
        run_operation(source, "backup", directory)
        run_waybill("backup", "verify", directory)


@needs_mounts
def test_missing_mount_on_one_node(new_cluster, directory, tmp_path):
    new_cluster.bring_up("--shards", 1)
    wrapper_path = tmp_path / "isolated-waybill"
    wrapper_path.write_text(
        f'#!/bin/sh\nexec unshare --mount {shlex.quote(str(BINARY_PATH))} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    new_cluster.run_command("local", "stop", "node-1")
    new_cluster.run_command("local", "start", "node-1", "--binary", wrapper_path)
    new_cluster.wait_until_healthy()
    with mount_file_system(directory, 16 * MIB, *NO_JOURNAL_FLAGS):
        error = get_failure(new_cluster, "backup", directory)
        assert error.startswith("node-1: ") and "same file system" in error
        assert list_backup_names(directory) == []
