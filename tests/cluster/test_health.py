"""`healthy`, `writable` and `safe-to-stop` follow the ability to commit, not only heartbeats."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH, run_tool
from harness.events import make_batch
from harness.health import (
    get_problems,
    get_stop_refusal,
    read_arguments,
    start_with_flags,
    wait_for_problems,
    wait_until_safe_to_stop,
)
from harness.operations import add_node_beside, get_operation, submit_operation, wait_for_operation
from harness.power_loss import find_skip_reason, mount_file_system
from harness.releases import get_previous_binary
from harness.units import MIB
from harness.waiting import wait_until


def list_rack(cluster, rack):
    return [name for name, entry in cluster.list_processes().items() if entry["rack"] == rack]


def test_rack_restart_halts_while_a_control_host_is_down(cluster):
    assert cluster.get_status()["healthy"]
    cluster.run_command("local", "stop", "coordinator-0", "etcd-0")
    # The status still shows both as up.
    refusal = get_stop_refusal(cluster, "--rack", "rack-1")
    assert "etcd would keep 1 of the 2 members that it needs; etcd-0 is down" in refusal
    problems = wait_for_problems(cluster, "coordinator_down", "etcd_member_down")
    assert "Start coordinator-0." in problems["coordinator_down"]["remedy"]
    text = cluster.run_command("status").stdout
    assert "NOT healthy" in text and "Start the etcd member etcd-0" in text
    assert "etcd would keep 1" in get_stop_refusal(cluster, "etcd-2")
    assert "no coordinator could" in get_stop_refusal(cluster, "coordinator-1", "coordinator-2")
    wait_until_safe_to_stop(cluster, "--rack", "rack-0")
    wait_until_safe_to_stop(cluster, "node-1", "node-4")

    cluster.start_processes("coordinator-0", "etcd-0")
    wait_until_safe_to_stop(cluster, "--rack", "rack-1")
    cluster.run_command("local", "stop", *list_rack(cluster, "rack-1"))
    assert cluster.get_api().save_events(make_batch(20))["token"]


def test_safe_to_stop_checks_the_processes_together(shared_cluster, api):
    assert "shard 1 would keep 1" in get_stop_refusal(shared_cluster, "node-0", "node-1")
    assert "shard 1 would keep 1" in get_stop_refusal(shared_cluster, "--rack=rack-0", "node-1")
    assert "etcd would keep 1" in get_stop_refusal(shared_cluster, "--rack=rack-0", "--rack=rack-1")
    assert 'rack "rack-9"' in get_stop_refusal(shared_cluster, "--rack=rack-9")
    assert '"node-9"' in get_stop_refusal(shared_cluster, "node-0", "node-9")
    assert "at least one" in api.get_response("/v1/safe-to-stop").parse_error(400)["message"]


def test_safe_to_stop_does_not_rely_on_a_stopping_node(cluster):
    api = cluster.get_api("node-1")
    # A load balancer's poll makes the node serve for some seconds after the signal.
    assert api.send_request("GET", "/readyz").status_code == 200
    cluster.send_signal(signal.SIGTERM, "node-1")
    wait_until(lambda: not api.is_ready(), "the start of the stop")
    assert "node-1 is down" in get_stop_refusal(cluster, "node-2")


def test_node_that_advertises_a_closed_port(cluster, base_port, tmp_path):
    arguments = read_arguments(cluster, "node-1")
    cluster.run_command("local", "stop", "node-1")
    with start_with_flags(tmp_path / "node", arguments, advertise=f"127.0.0.1:{base_port}"):
        wait_until(cluster.get_api("node-1").is_ready, "the restart of node-1")
        assert "node-1 is" in get_stop_refusal(cluster, "node-2")
        assert not cluster.get_status()["healthy"]
        problem = wait_for_problems(cluster, "node_unreachable")["node_unreachable"]
        assert f"127.0.0.1:{base_port}" in problem["detail"] and "--advertise" in problem["remedy"]
        assert cluster.get_replica_state("node-1") == "unreachable"

        cluster.run_command("local", "stop", "node-2")
        problems = wait_for_problems(cluster, "shard_unwritable", "node_unreachable", "node_down")
        assert problems["shard_unwritable"]["remedy"] == "Start node-2. Repair node-1."
        assert [shard["writable"] for shard in cluster.get_status()["shards"]] == [False, True]


def test_coordinator_that_advertises_a_closed_port(cluster, base_port, tmp_path):
    coordinators = sorted(cluster.get_status()["coordinators"], key=lambda entry: entry["active"])
    name, *other_names = [entry["name"] for entry in coordinators]
    arguments = read_arguments(cluster, name)
    cluster.run_command("local", "stop", name)
    with start_with_flags(tmp_path / "coordinator", arguments, advertise=f"127.0.0.1:{base_port}"):
        wait_for_problems(cluster, "coordinator_unreachable")
        assert f"{name} is unreachable" in get_stop_refusal(cluster, *other_names)


def test_replacement_waits_for_an_unreachable_target(cluster, base_port, tmp_path):
    name = add_node_beside(cluster, "node-1")
    arguments = read_arguments(cluster, name)
    cluster.run_command("local", "stop", name)
    with start_with_flags(tmp_path / "node", arguments, advertise=f"127.0.0.1:{base_port}"):
        wait_until(cluster.get_api(name).is_ready, f"the restart of {name}")
        operation_id = submit_operation(cluster, "node", "replace", "node-1", name)

        def is_waiting():
            operation = get_operation(cluster, operation_id)
            assert operation["state"] == "running"
            return f"{name} is unreachable" in (operation["activity"] or "")

        wait_until(is_waiting, "a waiting operation")
        assert cluster.get_replica_state("node-1") == "ready"
    cluster.start_processes(name)
    wait_for_operation(cluster, operation_id)


def test_blocked_connections(isolated_cluster):
    cluster = isolated_cluster
    with cluster.network.block_connections(["node-0"], ["node-1"]):
        problem = wait_for_problems(cluster, "link_down")["link_down"]
        assert problem["summary"] == "node-0 cannot reach node-1"
        assert "cannot reach each other" in get_stop_refusal(cluster, "node-2")
        response = cluster.get_api("node-0").get_response("/v1/nodes/node-2/safe-to-stop")
        assert b"cannot reach each other" in response.body
        wait_until_safe_to_stop(cluster, "node-0")
    cluster.wait_until_healthy()

    coordinators = sorted(cluster.get_status()["coordinators"], key=lambda entry: entry["active"])
    name, *other_names = [entry["name"] for entry in coordinators]
    with cluster.network.block_connections([name], list(cluster.list_processes("etcd"))):
        assert f"{name} cannot reach the remaining etcd" in get_stop_refusal(cluster, *other_names)
        problem = wait_for_problems(cluster, "link_down")["link_down"]
        assert f"{name} cannot reach the etcd member" in problem["detail"]
    cluster.wait_until_healthy()


@pytest.mark.skipif(find_skip_reason() is not None, reason=str(find_skip_reason()))
def test_lack_of_inodes_is_no_failed_disk(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(reserve_cluster(tmp_path / "cluster"))
        mount_point = cluster.directory / "node-1"
        stack.enter_context(mount_file_system(mount_point, 100 * MIB, "-N", 256))
        stack.callback(lambda: cluster.exists() and cluster.run_command("local", "down"))
        cluster.bring_up("--shards", 1)
        paths = []

        def take_inodes():
            with contextlib.suppress(OSError):
                while True:
                    (path := mount_point / f"other-{len(paths)}").touch()
                    paths.append(path)
            problems = get_problems(cluster)
            assert "disk_failed" not in problems
            return problems.get("resources_exhausted")

        assert "no inode is free" in wait_until(take_inodes, "the problem")["detail"]
        assert "node-1 cannot create files" in get_stop_refusal(cluster, "node-2")
        for path in paths:
            path.unlink()
        cluster.wait_until_healthy()


@pytest.mark.skipif(find_skip_reason() is not None, reason=str(find_skip_reason()))
def test_disk_that_hangs_or_refuses_writes_on_an_idle_cluster(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(reserve_cluster(tmp_path / "cluster"))
        directory = cluster.directory / "node-1/data"
        stack.enter_context(mount_file_system(directory, 100 * MIB))
        stack.callback(lambda: cluster.exists() and cluster.run_command("local", "down"))
        cluster.bring_up("--shards", 1)
        for fault, repair, path, expected_cause in [
            (("fsfreeze", "--freeze"), ("fsfreeze", "--unfreeze"), directory, "has not finished"),
            (("chattr", "+i"), ("chattr", "-i"), directory / "staging", "not permitted"),
        ]:
            run_tool(*fault, path)
            try:
                problem = wait_for_problems(cluster, "disk_failed")["disk_failed"]
                assert expected_cause in problem["detail"]
                assert "node-1 has a failed disk" in get_stop_refusal(cluster, "node-2")
            finally:
                run_tool(*repair, path)
            cluster.wait_until_healthy()


@pytest.mark.parametrize("upgraded_role", ["node", "coordinator"])
def test_checks_pass_beside_the_previous_release(new_cluster, upgraded_role):
    cluster = new_cluster
    cluster.bring_up("--shards=1", "--binary", get_previous_binary())
    names = ["node-0", *(cluster.list_processes("coordinator") if upgraded_role != "node" else [])]
    cluster.run_command("local", "stop", *names)
    cluster.run_command("local", "start", *names, "--binary", BINARY_PATH)
    new_api, old_api = cluster.get_api("node-0"), cluster.get_api("node-1")
    wait_until(new_api.is_ready, "the restart of node-0")

    def is_safe(api, path, **parameters):
        return api.get_response(path, **parameters).parse_json()["safe"]

    wait_until(lambda: new_api.get_response("/v1/cluster").parse_json()["healthy"], "health")
    wait_until(lambda: is_safe(new_api, "/v1/safe-to-stop", racks="rack-1"), "a safe rack")
    wait_until(lambda: is_safe(old_api, "/v1/nodes/node-2/safe-to-stop"), "a safe node")
    cluster.run_command("local", "stop", "etcd-2")
    assert not is_safe(new_api, "/v1/safe-to-stop", racks="rack-1")


def test_shard_is_not_unconfirmed_before_the_heartbeat_timeout(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards=1")
    api, coordinator_names = cluster.get_api(), list(cluster.list_processes("coordinator"))

    def find_unconfirmed_status():
        status = api.get_response("/v1/cluster").parse_json()
        return "shard_unconfirmed" in [problem["kind"] for problem in status["problems"]] and status

    with cluster.pause_processes("node-1", "node-2"), ThreadPoolExecutor() as executor:
        cluster.kill_processes(*coordinator_names)
        first_status = executor.submit(wait_until, find_unconfirmed_status, "the problem")
        cluster.start_processes(*coordinator_names)
        down_nodes = [node for node in first_status.result()["nodes"] if node["state"] == "down"]
    assert min(node["down_seconds"] or 0 for node in down_nodes) >= 2


@pytest.mark.parametrize("flags", [[], ["--force-start"]], ids=["launcher", "etcd"])
def test_etcd_member_without_a_leader_since_its_start_is_not_down(cluster, flags):
    def has_states(*expected_states):
        members = cluster.run_json_command("status", expected_exit_code=None)["etcd_members"]
        states = {member["member_name"]: member["state"] for member in members}
        return [states.get(f"etcd-{index}") for index in range(3)] == list(expected_states)

    wait_until(lambda: has_states("up", "up", "up"), "the states of the etcd members")
    cluster.kill_processes("etcd-0", "etcd-1", "etcd-2")
    wait_until(lambda: has_states("down", "down", "down"), "the absence of the etcd members")
    cluster.run_command("local", "start", "etcd-2", *flags)
    wait_until(lambda: has_states("down", "down", "no_quorum"), "the state of etcd-2")
