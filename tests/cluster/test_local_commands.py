"""`waybill local`."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness.commands import BINARY_PATH, start_waybill
from harness.events import assert_stored_once, make_batch
from harness.ports import RANGE_SIZE, is_port_free, listen_on_port
from harness.upgrades import start_previous_release
from harness.waiting import wait_until


def assert_fully_stopped(cluster):
    assert cluster.get_pids() == {}
    assert all(map(is_port_free, range(cluster.base_port, cluster.base_port + RANGE_SIZE - 1)))


def test_up_starts_separate_processes(new_cluster):
    new_cluster.bring_up("--shards=1", "--racks=4", "--spare-nodes=1")
    processes = list(new_cluster.list_processes().values())
    assert [entry["role"] for entry in processes] == ["node"] * 4 + ["coordinator"] * 3 + [
        "etcd"
    ] * 3
    for key in ("name", "pid", "data_dir", "log_file"):
        assert len({entry[key] for entry in processes}) == len(processes)
    [session_id] = {os.getsid(entry["pid"]) for entry in processes}
    assert session_id != os.getsid(0)
    for entry in processes:
        assert Path(entry["data_dir"]).is_dir()
        assert Path(entry["log_file"]).stat().st_size > 0
    assert processes[0]["http_url"] == f"http://127.0.0.1:{new_cluster.base_port}"

    status = new_cluster.get_status()
    assert status["healthy"]
    assert len({node["rack"] for node in status["nodes"]}) == 4
    assert sorted(new_cluster.list_replica_nodes(0)) == ["node-0", "node-1", "node-2"]
    assert new_cluster.get_api("node-3").save_events(make_batch(5))["inserted"] == 5
    assert "node-3" in new_cluster.run_command("local", "list").stdout


def test_down_keeps_the_data(cluster):
    events = make_batch(100)
    token = cluster.get_api().save_events(events)["token"]
    cluster.send_signal(signal.SIGSTOP, "node-1", "coordinator-1", "etcd-1")
    cluster.run_command("local", "down")
    assert_fully_stopped(cluster)
    cluster.run_command("local", "down")
    assert "local up" in cluster.run_command("status", expected_exit_code=1).stderr

    cluster.run_command("local", "up")
    assert_stored_once(cluster.get_api().export_events(token=token), events)


def test_start_and_stop_affect_only_the_named_processes(cluster):
    initial_pids = cluster.get_pids()
    cluster.send_signal(signal.SIGSTOP, "node-1")
    wait_until(lambda: cluster.list_processes()["node-1"]["state"] == "paused", "a paused node")
    cluster.run_command("local", "stop", "node-1", "etcd-2")
    assert initial_pids.keys() - cluster.get_pids().keys() == {"node-1", "etcd-2"}

    cluster.start_processes("node-1", "node-1", "node-2")
    cluster.bring_up()
    pids = cluster.get_pids()
    assert {name for name in pids if pids[name] != initial_pids[name]} == {"node-1", "etcd-2"}

    result = cluster.run_command("local", "stop", "node-0", "node-99", expected_exit_code=1)
    assert "node-99" in result.stderr
    assert cluster.get_pids() == pids


def test_started_processes_share_a_new_session(cluster):
    names = ("node-0", "node-1")
    cluster.run_command("local", "stop", *names)
    cluster.start_processes(*names)
    pids = cluster.get_pids()
    [session_id] = {os.getsid(pids[name]) for name in names}
    assert session_id not in (os.getsid(0), os.getsid(pids["node-2"]))


@pytest.mark.skipif(not Path("/proc/self/autogroup").exists(), reason="no CONFIG_SCHED_AUTOGROUP")
def test_restarted_process_of_a_large_cluster_gets_only_its_share_of_the_weight(new_cluster):
    def read_session_nice(name):
        pid = new_cluster.get_pids()[name]
        return int(Path(f"/proc/{pid}/autogroup").read_text().split()[-1])

    new_cluster.bring_up("--shards", 9)
    new_cluster.run_command("local", "stop", "node-0")
    new_cluster.start_processes("node-0")
    assert read_session_nice("node-1") == 0
    assert read_session_nice("node-0") >= 3


def test_add_node(cluster):
    first_node = cluster.run_json_command("local", "add-node")
    second_node = cluster.run_json_command("local", "add-node")
    assert (first_node["name"], first_node["rack"]) == ("node-6", "rack-0")
    assert (second_node["name"], second_node["rack"]) == ("node-7", "rack-1")
    assert "node-8" in cluster.run_command("local", "add-node", "--rack=annex").stdout
    assert cluster.list_processes()["node-6"] == first_node
    assert os.getsid(first_node["pid"]) != os.getsid(0)
    nodes = {node["name"]: node for node in cluster.get_status()["nodes"]}
    assert (nodes["node-8"]["state"], nodes["node-8"]["rack"]) == ("up", "annex")
    assert cluster.get_api("node-8").save_events(make_batch(5))["inserted"] == 5

    for flag, cause in [("--rack=a b", "--rack"), ("--binary=/absent", "not an executable")]:
        assert cause in cluster.run_command("local", "add-node", flag, expected_exit_code=1).stderr
    cluster.run_command("local", "down")
    assert "local up" in cluster.run_command("local", "add-node", expected_exit_code=1).stderr
    assert "9 nodes" in cluster.bring_up("--spare-nodes=0").stdout


def test_start_directly_after_a_kill(cluster):
    for _ in range(5):
        killed_pid = cluster.get_pids()["node-0"]
        os.kill(killed_pid, signal.SIGKILL)
        cluster.start_processes("node-0")
        assert cluster.get_pids()["node-0"] != killed_pid
    cluster.wait_until_healthy()


def test_binary_applies_to_later_starts(cluster, tmp_path):
    binary_path = Path(shutil.copy(BINARY_PATH, tmp_path / "other waybill"))
    for flags in (["--binary", binary_path], []):
        cluster.run_command("local", "stop", "node-0")
        cluster.run_command("local", "start", "node-0", *flags)
        cluster.wait_until_healthy()
        assert Path(f"/proc/{cluster.get_pids()['node-0']}/exe").resolve() == binary_path
    binary_path.unlink()
    cluster.run_command("local", "stop", "node-0")
    result = cluster.run_command("local", "start", "node-0", expected_exit_code=1)
    assert "not an executable file" in result.stderr


def test_recycled_pid_is_not_signalled(cluster):
    cluster.run_command("local", "stop", "node-0")
    pid_path = cluster.directory / "node-0/pid"
    with subprocess.Popen(["sleep", "600"]) as unrelated_process:
        try:
            _, *other_fields = pid_path.read_text().split()
            pid_path.write_text("\n".join([str(unrelated_process.pid), *other_fields]))
            assert "node-0" not in cluster.get_pids()
            cluster.run_command("local", "down")
            assert unrelated_process.poll() is None
        finally:
            unrelated_process.kill()


def test_contradicting_flags_are_refused(cluster):
    for flag in ("--shards", "--racks", "--spare-nodes", "--base-port"):
        result = cluster.run_command("local", "up", flag, 7, expected_exit_code=1)
        assert f"{flag} 7 contradicts" in result.stderr


def test_busy_port_starts_nothing(new_cluster):
    busy_port = new_cluster.base_port + 3
    with listen_on_port(busy_port):
        result = new_cluster.bring_up("--shards=1", expected_exit_code=1)
    assert f"port {busy_port}" in result.stderr
    assert "--base-port" in result.stderr
    assert list(new_cluster.directory.iterdir()) == []


def test_missing_etcd(new_cluster, tmp_path):
    result = new_cluster.bring_up(
        "--shards=1", environment={"PATH": tmp_path}, expected_exit_code=1
    )
    assert "etcd-server" in result.stderr


def test_new_cluster_needs_a_shard_count(new_cluster):
    assert "--shards" in new_cluster.bring_up(expected_exit_code=1).stderr


@pytest.mark.parametrize("command", ["down", "list"])
def test_directory_without_a_cluster(new_cluster, command):
    result = new_cluster.run_command("local", command, expected_exit_code=1)
    assert "holds no local cluster" in result.stderr


@pytest.mark.parametrize("role", ["coordinator", "node"])
def test_exit_during_up_shows_the_log(new_cluster, role):
    new_cluster.directory.mkdir()
    config_path = new_cluster.directory / f"{role}.toml"
    config_path.write_text("misspelled_key = 1\n")
    result = new_cluster.bring_up("--shards=1", expected_exit_code=1)
    assert "exited during start-up" in result.stderr
    assert "unknown key 'misspelled_key'" in result.stderr

    new_cluster.run_command("local", "down")
    config_path.write_text("probe_timeout_ms = 200\n")
    new_cluster.bring_up(environment={"ETCD_NAME": "conflicting"})
    assert new_cluster.get_status()["healthy"]


def test_start_fails_if_it_cannot_read_the_config_file(cluster):
    cluster.run_command("local", "stop", "node-0")
    (cluster.directory / "node.toml").symlink_to("node.toml")
    result = cluster.run_command("local", "start", "node-0", expected_exit_code=1)
    assert "node.toml: Too many levels of symbolic links" in result.stderr


def test_start_fails_if_the_config_file_is_a_dangling_symlink(cluster):
    cluster.run_command("local", "stop", "node-0")
    (cluster.directory / "node.toml").symlink_to("absent/node.toml")
    result = cluster.run_command("local", "start", "node-0", expected_exit_code=1)
    assert "node.toml: it is a symbolic link whose target does not exist" in result.stderr


def test_upgrade_stops_no_process_if_the_config_file_is_a_dangling_symlink(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    expected_pids = new_cluster.get_pids()
    for role in ("etcd", "coordinator", "node"):
        (new_cluster.directory / f"{role}.toml").symlink_to("absent/config.toml")
    arguments = "local", "upgrade", "--binary", BINARY_PATH
    result = new_cluster.run_command(*arguments, expected_exit_code=1)
    assert ".toml: it is a symbolic link whose target does not exist" in result.stderr
    assert new_cluster.get_pids() == expected_pids


def test_up_does_not_replace_a_layout_that_is_a_dangling_symlink(new_cluster):
    new_cluster.directory.mkdir(exist_ok=True)
    layout_path = new_cluster.directory / "cluster.json"
    layout_path.symlink_to("absent/cluster.json")
    flags = "--shards=1", "--base-port", new_cluster.base_port
    result = new_cluster.run_command("local", "up", *flags, expected_exit_code=1)
    assert "cluster.json: it is a symbolic link whose target does not exist" in result.stderr
    assert layout_path.is_symlink()


@pytest.mark.parametrize("last_started_name", ["etcd-0", "coordinator-2", "node-2"])
def test_interrupted_up_can_be_repeated(new_cluster, tmp_path, last_started_name):
    flags = ("--shards=1", "--dir", new_cluster.directory, "--base-port", new_cluster.base_port)
    with start_waybill(tmp_path / "up", "local", "up", *flags):
        wait_until((new_cluster.directory / last_started_name / "pid").exists, "a pid file")
    new_cluster.bring_up("--shards=1")
    assert new_cluster.get_status()["healthy"]
    new_cluster.run_command("local", "down")
    assert_fully_stopped(new_cluster)
