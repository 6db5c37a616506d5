"""Other users have no access to what the product creates."""

import contextlib
import os
import stat
from pathlib import Path

import pytest

from harness.commands import run_waybill
from harness.disk_faults import copy_directory
from harness.events import make_batch


@contextlib.contextmanager
def set_umask(mask):
    previous_mask = os.umask(mask)
    try:
        yield
    finally:
        os.umask(previous_mask)


def list_paths_with_rights(rights, *roots):
    paths = [path for root in roots for path in (root, *root.rglob("*"))]
    return [path for path in paths if path.stat().st_mode & rights]


def back_up_and_stop(cluster, backup_directory):
    cluster.get_api().save_events(make_batch(100))
    cluster.run_command("backup", backup_directory, "--wait")
    cluster.run_command("local", "down")


@pytest.mark.parametrize("mask", [0o000, 0o022])
def test_only_the_owner_has_access(new_cluster, tmp_path, mask):
    backup_directory = tmp_path / "backup"
    with set_umask(mask):
        new_cluster.bring_up("--shards", 1, "--secure")
    back_up_and_stop(new_cluster, backup_directory)
    assert list_paths_with_rights(0o077, new_cluster.directory, backup_directory) == []


def test_group_keeps_a_backup_directory_that_the_umask_shares(new_cluster, tmp_path):
    backup_directory = tmp_path / "backup"
    backup_directory.mkdir()
    backup_directory.chmod(0o2775)
    with set_umask(0o002):
        new_cluster.bring_up("--shards", 1)
    back_up_and_stop(new_cluster, backup_directory)
    for path in (backup_directory, *backup_directory.rglob("*")):
        assert stat.S_IMODE(path.stat().st_mode) == (0o2770 if path.is_dir() else 0o640), path
    assert list_paths_with_rights(0o007, new_cluster.directory) == []


def test_files_with_the_modes_of_release_1_are_restricted(new_cluster, tmp_path):
    backup_directory = tmp_path / "backup"
    roots = (new_cluster.directory, backup_directory)
    with set_umask(0o022):
        new_cluster.bring_up("--shards", 1, "--secure")
        back_up_and_stop(new_cluster, backup_directory)
        for path in list_paths_with_rights(0o400, *roots):
            if path.is_dir() or path.suffix != ".key":
                path.chmod(0o755 if path.is_dir() else 0o644)
        new_cluster.bring_up()
    back_up_and_stop(new_cluster, backup_directory)
    assert list_paths_with_rights(0o077, *roots) == []
    run_waybill("backup", "verify", backup_directory)


def test_halted_node_changes_no_mode(new_cluster):
    new_cluster.bring_up("--shards", 1)
    command_line = Path(f"/proc/{new_cluster.get_pids()['node-0']}/cmdline").read_text()
    new_cluster.run_command("local", "stop", "node-0", "node-1")
    data_directory = new_cluster.get_data_directory("node-0")
    copy_directory(new_cluster.get_data_directory("node-1"), data_directory)
    data_directory.chmod(0o755)
    # `local start` would restrict the modes itself.
    run_waybill(*command_line.split("\0")[1:-1], expected_exit_code=1)
    assert stat.S_IMODE(data_directory.stat().st_mode) == 0o755


def test_other_files_in_a_cluster_directory_keep_their_modes(new_cluster):
    with set_umask(0o022):
        new_cluster.directory.mkdir()
        other_path = new_cluster.directory / "notes.txt"
        other_path.touch()
        new_cluster.bring_up("--shards", 1)
    new_cluster.run_command("local", "down")
    expected_paths = [new_cluster.directory, other_path]
    assert list_paths_with_rights(0o077, new_cluster.directory) == expected_paths
