"""A second process under the name of a running one."""

import pytest

from harness.disk_faults import copy_directory, describe_directory
from harness.events import make_batch
from harness.health import read_arguments, start_with_flags
from harness.waiting import wait_until


def assert_refused(cluster, name, output_prefix, **flags):
    pids, address = cluster.get_pids(), cluster.list_processes()[name]["rpc_address"]
    with start_with_flags(output_prefix, read_arguments(cluster, name), **flags) as duplicate:
        wait_until(lambda: not duplicate.is_running() or cluster.get_pids() != pids, "an exit")
        assert cluster.get_pids() == pids
        duplicate.wait_for_exit(1)
        assert f"is in use by the running process at {address}" in duplicate.read_stderr()
    cluster.get_api().save_events(make_batch(10))
    cluster.wait_until_healthy()
    assert cluster.get_pids() == pids


def make_node_flags(port, data_directory):
    return {
        "listen": f"127.0.0.1:{port}",
        "http_listen": f"127.0.0.1:{port + 1}",
        "data_dir": data_directory,
    }


@pytest.mark.parametrize("is_cloned", [False, True])
def test_running_node_keeps_its_name(shared_cluster, base_port, tmp_path, is_cloned):
    directory = tmp_path / "data"
    directory.mkdir()
    if is_cloned:
        with shared_cluster.pause_processes("node-1"):
            copy_directory(shared_cluster.get_data_directory("node-1"), directory)
        shared_cluster.wait_until_healthy()
    initial_names = describe_directory(directory).keys()
    flags = make_node_flags(base_port, directory)
    assert_refused(shared_cluster, "node-1", tmp_path / "duplicate", **flags)
    assert describe_directory(directory).keys() == initial_names


def test_running_coordinators_keep_their_names(shared_cluster, base_port, tmp_path):
    for name in shared_cluster.list_processes("coordinator"):
        assert_refused(shared_cluster, name, tmp_path / name, listen=f"127.0.0.1:{base_port}")


def test_name_of_a_killed_node_is_free_at_once(cluster, base_port, tmp_path):
    arguments = read_arguments(cluster, "node-1")
    cluster.kill_processes("node-1")
    flags = make_node_flags(base_port, tmp_path / "data")
    with start_with_flags(tmp_path / "successor", arguments, **flags) as successor:
        wait_until(
            lambda: "registered as" in successor.read_stderr() or not successor.is_running(),
            "the first registration attempt",
        )
        assert successor.is_running(), successor.read_stderr()
