"""`waybill coordinator replace`."""

import contextlib
import os
import select
import signal
from pathlib import Path

import pytest

from harness.commands import run_waybill, start_command, start_waybill
from harness.disk_faults import wipe_directory
from harness.recorded_load import record_load
from harness.waiting import wait_until


def replace_host(cluster, old_index, new_index, **options):
    names = (f"coordinator-{old_index}", f"coordinator-{new_index}")
    return cluster.run_command("coordinator", "replace", *names, **options)


def list_host_names(index):
    return [f"coordinator-{index}", f"etcd-{index}"]


def read_command_line(cluster, name):
    return Path(f"/proc/{cluster.get_pids()[name]}/cmdline").read_text().split("\0")[:-1]


def build_launcher_arguments(cluster, name):
    """Return the arguments with which `local start` would start the member now."""
    processes = cluster.list_processes("etcd")
    process = processes[name]
    return [
        *("etcd", f"--name={name}", f"--data-dir={process['data_dir']}"),
        f"--listen={process['http_url'].removeprefix('http://')}",
        f"--peer-listen={process['rpc_address']}",
        f"--members={','.join(member['rpc_address'] for member in processes.values())}",
    ]


def assert_hosts(cluster, members, indexes):
    expected_coordinators = {f"coordinator-{index}" for index in indexes}
    expected_members = {f"etcd-{index}" for index in indexes}
    assert {
        entry["name"] for entry in cluster.get_status()["coordinators"]
    } == expected_coordinators
    assert cluster.list_processes("coordinator").keys() == expected_coordinators
    assert cluster.list_processes("etcd").keys() == expected_members
    members.wait_for_voters()
    assert members.list_members(f"etcd-{indexes[0]}").keys() == expected_members


@pytest.mark.parametrize(
    "signal_number", [0, signal.SIGKILL, signal.SIGSTOP], ids=["running", "killed", "paused"]
)
def test_replace_every_host(cluster, members, signal_number):
    with record_load(cluster) as load:
        for index in range(3):
            members.move_leader(f"etcd-{index}")
            # A busy machine reuses a pid within seconds, but a descriptor names one process.
            old_pidfds = [
                os.pidfd_open(cluster.get_pids()[name]) for name in list_host_names(index)
            ]
            cluster.send_signal(signal_number, *list_host_names(index))
            replace_host(cluster, index, index + 3)
            assert_hosts(cluster, members, range(index + 1, index + 4))
            for pidfd in old_pidfds:
                assert select.select([pidfd], [], [], 0)[0], "an old process has not exited"
                os.close(pidfd)
            load.wait_for_service()
        replace_host(cluster, 2, 5)
        cluster.kill_processes(*cluster.get_pids())
        cluster.bring_up()


def test_old_configurations_find_the_new_hosts(cluster, members, tmp_path):
    with contextlib.ExitStack() as stack, record_load(cluster) as load:
        node_command = read_command_line(cluster, "node-0")
        removed_coordinator_command = read_command_line(cluster, "coordinator-0")
        removed_member_arguments = build_launcher_arguments(cluster, "etcd-0")
        replace_host(cluster, 0, 3)

        fenced = stack.enter_context(start_command(tmp_path / "old", removed_coordinator_command))
        fenced.wait_for_exit(1)
        assert "was removed from the cluster" in fenced.read_stderr()
        result = run_waybill(*removed_member_arguments, expected_exit_code=1)
        assert "was removed from the cluster" in result.stderr

        coordinator_command = read_command_line(cluster, "coordinator-3")
        member_arguments = build_launcher_arguments(cluster, "etcd-3")
        replace_host(cluster, 1, 4)
        replace_host(cluster, 2, 5)
        load.wait_for_service()
        cluster.kill_processes("node-0", *list_host_names(3))
        stack.enter_context(start_command(tmp_path / "node", node_command))
        member = stack.enter_context(start_waybill(tmp_path / "member", *member_arguments))
        coordinator = stack.enter_context(start_command(tmp_path / "new", coordinator_command))
        wait_until(lambda: "registered as" in coordinator.read_stderr(), "a registration")
        cluster.wait_until_healthy()

        # The only coordinator now needs members that its configuration does not name.
        member.process.kill()
        cluster.kill_processes("coordinator-4", "coordinator-5")
        load.wait_for_service()
        stack.enter_context(start_waybill(tmp_path / "restarted-member", *member_arguments))
        cluster.start_processes("coordinator-4", "coordinator-5")


@pytest.mark.parametrize(
    "step_message", ["adding", "waiting for `waybill etcd`", "promoting", "removing etcd member"]
)
def test_interrupted_replacement_resumes(cluster, members, tmp_path, step_message):
    arguments = ("coordinator", "replace", "coordinator-1", "coordinator-3")
    with record_load(cluster):
        with start_waybill(tmp_path / "replace", *arguments, "--dir", cluster.directory) as command:
            wait_until(lambda: step_message in command.read_stderr(), step_message)
        cluster.kill_processes(*cluster.get_pids().keys() & list_host_names(3))
        cluster.run_command(*arguments)
        assert_hosts(cluster, members, [0, 2, 3])


def test_replacement_on_separate_machines(cluster, members, tmp_path):
    """The operator starts the new host, and the old one exits by itself."""
    client_address, peer_address, coordinator_address = (
        f"127.0.0.1:{cluster.base_port + offset}" for offset in (90, 91, 92)
    )
    etcd_processes = cluster.list_processes("etcd").values()
    etcd_flag = f"--etcd={','.join(process['http_url'] for process in etcd_processes)}"
    peer_addresses = [process["rpc_address"] for process in etcd_processes][1:]
    # On separate machines, a member has the name of its coordinator.
    cluster.kill_processes("etcd-0")
    old_member_arguments = build_launcher_arguments(cluster, "etcd-0")
    old_member_arguments[1] = "--name=coordinator-0"
    with contextlib.ExitStack() as stack, record_load(cluster) as load:

        def start_process(name, *arguments):
            return stack.enter_context(start_waybill(tmp_path / name, *arguments))

        old_member = start_process("old-member", *old_member_arguments)
        wait_until(lambda: "coordinator-0" in members.list_members("etcd-1"), "the member's name")
        new_member = start_process(
            *("new-member", "etcd", "--name=new", f"--data-dir={tmp_path / 'new'}"),
            *(f"--listen={client_address}", f"--peer-listen={peer_address}"),
            f"--members={','.join([*peer_addresses, peer_address])}",
        )
        wait_until(lambda: "waybill coordinator replace" in new_member.read_stderr(), "a message")
        command = start_process(
            *(
                "replace",
                "coordinator",
                "replace",
                "coordinator-0",
                "new",
                f"--peer={peer_address}",
            ),
            f"--coordinators={cluster.list_processes()['coordinator-1']['rpc_address']}",
            etcd_flag,
        )
        wait_until(lambda: "to register" in command.read_stderr(), "the last step")
        start_process(
            *("new-coordinator", "coordinator", "--name=new", "--rack=rack-0"),
            *(f"--listen={coordinator_address}", f"--etcd={client_address}"),
        )
        command.wait_for_exit()
        wait_until(lambda: "coordinator-0" not in cluster.get_pids(), "the exit of coordinator-0")
        wait_until(lambda: not old_member.is_running(), "the exit of the old member")
        assert members.list_members("etcd-1").keys() == {"new", "etcd-1", "etcd-2"}
        cluster.kill_processes("coordinator-1", "coordinator-2", "etcd-1")
        load.wait_for_service()
        cluster.start_processes("coordinator-1", "coordinator-2", "etcd-1")


def test_replacement_that_risks_the_quorum_is_refused(cluster, members):
    with record_load(cluster) as load:
        cluster.kill_processes("etcd-1")
        error_text = replace_host(cluster, 0, 3, expected_exit_code=1).stderr
        assert "refusing to replace coordinator-0" in error_text
        assert '"etcd-1" at' in error_text
        load.wait_for_service()

        cluster.kill_processes("etcd-0")
        assert "etcd has no quorum" in replace_host(cluster, 0, 3, expected_exit_code=1).stderr
        cluster.bring_up()
        assert_hosts(cluster, members, [0, 1, 2])


def test_invalid_names_change_nothing(cluster, members):
    for old_name, new_name, expected_text in [
        ("coordinator-7", "coordinator-3", "no coordinator named"),
        ("coordinator-7", "coordinator-1", "no coordinator named"),
        ("node-0", "coordinator-3", "no coordinator named"),
        ("coordinator-0", "coordinator-0", "two different names"),
        ("coordinator-0", "coordinator-1", "would be left with 2 members"),
        ("coordinator-0", "node-1", "unused names"),
        ("coordinator-0", "../outside", "letters, digits and hyphens"),
    ]:
        result = cluster.run_command(
            "coordinator", "replace", old_name, new_name, expected_exit_code=1
        )
        assert expected_text in result.stderr
    assert_hosts(cluster, members, [0, 1, 2])


def test_empty_member_that_waits_for_a_replaced_host_names_the_setting(new_cluster, tmp_path):
    cluster, log_path = new_cluster, tmp_path / "launcher.stderr"
    cluster.bring_up("--shards", 1)
    outdated_arguments = build_launcher_arguments(cluster, "etcd-1")
    removed_address = cluster.list_processes("etcd")["etcd-0"]["rpc_address"]
    replace_host(cluster, 0, 3)
    cluster.kill_processes(*cluster.get_pids().keys() & cluster.list_processes("etcd"))
    wipe_directory(cluster.get_data_directory("etcd-1"))

    def find_warning():
        complete_lines = log_path.read_text(errors="replace").split("\n")[:-1]
        warnings = (line for line in complete_lines if "waiting to start" in line)
        return next((line for line in warnings if removed_address in line), None)

    with start_waybill(tmp_path / "launcher", *outdated_arguments):
        warning = wait_until(find_warning, f"a warning that names {removed_address}")
    assert "`members`" in warning or "--members" in warning
