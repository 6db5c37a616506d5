"""A segment with a damaged inode, for which a symbolic link to itself stands in."""

import os

import pytest

from harness.disk_faults import copy_directory, list_part_files, list_segment_files
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch
from harness.operations import add_node_beside, run_operation
from harness.single_shard import NODE_NAMES
from harness.waiting import wait_until


def damage_segments(cluster, directory):
    """Move the segments of node-0, which has stopped, to directory. Return their former paths."""
    paths = list(cluster.get_data_directory("node-0").glob("segments/*.segment"))
    assert paths
    for path in paths:
        path.rename(directory / path.name)
        os.symlink(path, path)
    return paths


def restart_with_damaged_segments(cluster, output_directory):
    """Restart node-0 with segments whose events its peers have, and assert that it runs."""
    api = cluster.get_api("node-0")
    api.save_events(make_batch(100))
    cluster.kill_processes("node-0")
    damage_segments(cluster, output_directory)
    cluster.start_processes("node-0")
    wait_until(lambda: "node-0" not in cluster.get_pids() or api.is_ready(), "the end of the start")
    assert "node-0" in cluster.get_pids(), cluster.read_log("node-0")[-1000:]


def test_node_starts_without_a_segment_whose_events_a_peer_has(new_cluster, tmp_path):
    cluster, events = new_cluster, make_batch(100)
    cluster.bring_up("--shards", 1)
    cluster.get_api().save_events(events)
    cluster.kill_processes("node-0")
    damage_segments(cluster, tmp_path)
    cluster.start_processes("node-0")
    api = cluster.get_api("node-0")
    wait_until(lambda: "node-0" not in cluster.get_pids() or api.is_ready(), "the end of the start")
    assert "node-0" in cluster.get_pids()
    cluster.wait_until_healthy()
    cluster.run_command("verify")

    # The next start needs no peer.
    cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes("node-0")
    wait_until(api.is_ready, "node-0")
    cluster.start_processes(*NODE_NAMES[1:])
    cluster.wait_until_healthy()
    assert_stored_once(api.export_events(), events)


def test_segment_with_the_only_copy_is_not_skipped(new_cluster, tmp_path):
    cluster, events = new_cluster, make_batch(100)
    cluster.bring_up("--shards", 1)
    cluster.run_command("local", "stop", "node-2")
    cluster.get_api().save_events(events)
    cluster.kill_processes("node-0", "node-1")
    paths = damage_segments(cluster, tmp_path)
    cluster.start_processes("node-0", "node-2")
    wait_until(lambda: "node-0" not in cluster.get_pids(), "the exit of node-0")
    assert "may hold the only copy" in cluster.read_log("node-0")

    for path in paths:
        (tmp_path / path.name).replace(path)
    cluster.start_processes("node-0")
    api = cluster.get_api("node-0")
    wait_until(api.is_ready, "node-0")
    assert_stored_once(api.export_events(), events)


def test_segment_of_a_released_replica_with_the_only_copy_is_not_skipped(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    replica_names = [add_node_beside(cluster, "node-0"), *NODE_NAMES[1:]]
    cluster.get_api().save_events(make_batch(100))
    cluster.kill_processes("node-0")
    damage_segments(cluster, tmp_path)
    run_operation(cluster, "node", "replace", "node-0", replica_names[0])
    cluster.kill_processes(*replica_names)
    for directory in map(cluster.get_data_directory, replica_names):
        for path in list_part_files(directory) + list_segment_files(directory):
            path.unlink()
    cluster.start_processes("node-0", *replica_names)
    wait_until(lambda: "node-0" not in cluster.get_pids(), "the exit of node-0")
    assert "may hold the only copy" in cluster.read_log("node-0")


def test_recover_trusts_a_verified_node_with_a_skipped_segment(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    restart_with_damaged_segments(cluster, tmp_path)
    cluster.wait_until_healthy()
    cluster.get_api().save_events(make_batch(100))
    cluster.run_command("verify")
    cluster.kill_processes("node-2")
    erase_etcd(cluster)
    cluster.run_command("recover", "--timeout", 15)


@pytest.mark.parametrize("fault", ["only_markers", "journal_before_the_skip"])
def test_recover_distrusts_a_node_with_lost_and_skipped_segments(new_cluster, tmp_path, fault):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    data_directory = cluster.get_data_directory("node-0")
    cluster.run_command("local", "stop", "node-0")
    copy_directory(data_directory / "manifests", tmp_path / "manifests")
    cluster.bring_up()
    restart_with_damaged_segments(cluster, tmp_path)
    cluster.wait_until_healthy()
    cluster.get_api().save_events(make_batch(100))
    cluster.run_command("local", "stop", *NODE_NAMES)
    if fault == "only_markers":
        for path in (data_directory / "segments").iterdir():
            if path.suffix == ".segment":
                path.unlink()
    else:
        copy_directory(tmp_path / "manifests", data_directory / "manifests")
    erase_etcd(cluster)
    cluster.start_processes("node-0", "node-1")
    flags = ("--grace=1", "--timeout=10", "--allow-absent")
    result = cluster.run_command("recover", *flags, expected_exit_code=1)
    assert "node-0 is not intact (its segment files are missing)" in result.stderr
