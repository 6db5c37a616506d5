"""Files and directories that are removed, replaced or mounted over under a running node."""

import os
import shutil

import pytest

from harness import disk_faults
from harness.commands import run_tool
from harness.events import assert_stored_once, make_batch
from harness.single_shard import save_merged_part
from harness.waiting import wait_until

REPLACEMENT_TEXT = "was removed, renamed, replaced or mounted over"


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def wait_for_log(cluster, text):
    wait_until(lambda: text in cluster.read_log("node-0"), f"{text!r} in the log")


def assert_acknowledged_copy_survives(cluster, events):
    """Make node-0's copy of a new write the only one."""
    cluster.kill_processes("node-1")
    new_events = make_batch(100)
    cluster.get_api("node-2").save_events(new_events)
    cluster.kill_processes("node-0", "node-2")
    disk_faults.wipe_directory(cluster.get_data_directory("node-2"))
    cluster.start_processes("node-0", "node-1", "node-2")
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events + new_events)


@pytest.mark.skipif(os.geteuid() != 0, reason="mount needs root")
def test_volume_that_is_mounted_after_the_start(cluster, tmp_path):
    events, _ = save_merged_part(cluster)
    data_directory = cluster.get_data_directory("node-0")
    cluster.kill_processes("node-0")
    data_directory.rename(tmp_path / "volume")
    data_directory.mkdir()
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()
    events += save_merged_part(cluster)[0]
    run_tool("mount", "--bind", tmp_path / "volume", data_directory)
    try:
        assert_acknowledged_copy_survives(cluster, events)
    finally:
        run_tool("umount", "--lazy", data_directory)
    log = cluster.read_log("node-0")
    assert "check that its volume is mounted" in log and REPLACEMENT_TEXT in log
    assert "check that its volume is mounted" not in cluster.read_log("node-1")


@pytest.mark.parametrize("name", [".", "segments", "parts", "staging", "quarantine", "IDENTITY"])
def test_path_that_is_replaced_with_a_copy(cluster, tmp_path, name):
    events, _ = save_merged_part(cluster)
    path = cluster.get_data_directory("node-0") / name
    with cluster.pause_processes("node-0"):
        path.rename(tmp_path / "original")
        run_tool("cp", "-a", tmp_path / "original", path)
    if name in (".", "segments"):
        assert_acknowledged_copy_survives(cluster, events)
    wait_for_log(cluster, REPLACEMENT_TEXT)
    cluster.wait_until_healthy()


@pytest.mark.parametrize(
    "pattern", ["segments", "segments/*", "parts", "manifests", "manifests/*", "TOPOLOGY"]
)
def test_idle_node_replaces_what_is_removed(cluster, pattern):
    events, paths = save_merged_part(cluster)
    events += make_batch(1)
    cluster.get_api().save_events(events[-1:])
    data_directory = cluster.get_data_directory("node-0")
    with cluster.pause_processes("node-0"):
        for path in list(data_directory.glob(pattern)):
            (shutil.rmtree if path.is_dir() else os.unlink)(path)
    wait_until(lambda: list(data_directory.glob(pattern)) and paths[0].exists(), f"a new {pattern}")
    cluster.wait_until_healthy()
    assert_acknowledged_copy_survives(cluster, events)


def test_node_exits_without_its_identity_file(cluster):
    (cluster.get_data_directory("node-0") / "IDENTITY").unlink()
    wait_until(lambda: "node-0" not in cluster.get_pids(), "the exit of node-0")
    assert "no IDENTITY file" in cluster.read_log("node-0").splitlines()[-1]
