"""The launcher as etcd's parent: slow disks, exits, etcd's versions and older launchers."""

import contextlib
import os
import re
import signal
import time

import pytest

from harness.commands import BINARY_PATH, run_waybill, start_command
from harness.etcd import call_method
from harness.etcd_delays import (
    delay_etcd_syncs,
    get_parent_pid,
    list_member_pids,
    read_process_file,
)
from harness.etcd_health import is_voting_member
from harness.events import make_batch
from harness.recorded_load import record_load
from harness.releases import get_previous_binary
from harness.slow_processes import limit_cpu
from harness.waiting import wait_until

LAUNCH_TIMEOUT_SECONDS = 3
SYNC_DELAY_US = 200_000
NORMAL_ELECTION_TIMEOUT_MS = 100


def list_election_timeouts(cluster):
    command_lines = "".join(read_process_file(pid, "cmdline") for pid in list_member_pids(cluster))
    return [int(text) for text in re.findall(r"--election-timeout=(\d+)", command_lines)]


def test_slow_syncs_lengthen_the_election_timeout_while_they_last(cluster, members):
    with record_load(cluster) as load:
        leader_name = members.find_leader()
        with delay_etcd_syncs(cluster, SYNC_DELAY_US):
            with cluster.pause_processes(leader_name):
                wait_until(
                    lambda: max(list_election_timeouts(cluster)) > NORMAL_ELECTION_TIMEOUT_MS,
                    "a longer election timeout",
                )
                load.wait_for_service()
            for _ in range(3):
                load.wait_for_service()
        wait_until(
            lambda: list_election_timeouts(cluster) == [NORMAL_ELECTION_TIMEOUT_MS] * 3,
            "the normal election timeout",
        )
        members.wait_for_voters()


def test_writes_resume_while_every_etcd_sync_takes_500_ms(cluster):
    api = cluster.get_api()
    with delay_etcd_syncs(cluster, 500_000):
        wait_until(
            lambda: all(api.post_events(make_batch(1)).status_code == 200 for _ in range(3)),
            "three acknowledgements in a row",
        )


def get_etcd_pid(cluster, members):
    wait_until(lambda: not members.is_launcher("etcd-0"), "the start of etcd")
    return cluster.get_pids()["etcd-0"]


def test_start_returns_once_the_pid_is_that_of_etcd(cluster, members):
    cluster.kill_processes("etcd-0")
    start_time = time.monotonic()
    cluster.start_processes("etcd-0")
    has_timed_out = time.monotonic() - start_time >= LAUNCH_TIMEOUT_SECONDS
    assert has_timed_out or not members.is_launcher("etcd-0")


def test_start_replaces_the_etcd_of_a_killed_launcher(cluster, members):
    etcd_pid = get_etcd_pid(cluster, members)
    os.kill(get_parent_pid(etcd_pid), signal.SIGKILL)
    cluster.start_processes("etcd-0")
    assert not read_process_file(etcd_pid, "cmdline")
    assert get_etcd_pid(cluster, members) != etcd_pid
    members.wait_for_voters()


@pytest.mark.parametrize("command", ["start", "stop"])
def test_paused_launcher_is_not_orphaned(cluster, members, command):
    launcher_pid = get_parent_pid(get_etcd_pid(cluster, members))
    os.kill(launcher_pid, signal.SIGSTOP)
    cluster.kill_processes("etcd-0")
    cluster.run_command("local", command, "etcd-0")
    assert not read_process_file(launcher_pid, "cmdline")


def build_member_arguments(directory, base_port, index):
    peer_addresses = [f"127.0.0.1:{base_port + 3 + other}" for other in range(3)]
    return [
        *("etcd", f"--name=member-{index}", f"--data-dir={directory}/data-{index}"),
        *(f"--listen=127.0.0.1:{base_port + index}", f"--peer-listen={peer_addresses[index]}"),
        f"--members={','.join(peer_addresses)}",
    ]


@pytest.mark.parametrize(
    "version", ["3.3.25", "3.4.16", "3.5.2", "3.6.4", "3.7.0", "3.5.16-rc.0", ""]
)
def test_unsupported_version_is_refused(tmp_path, base_port, version):
    etcd_path = tmp_path / "etcd"
    etcd_path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    etcd_path.chmod(0o700)
    result = run_waybill(
        *build_member_arguments(tmp_path, base_port, 0),
        environment={"PATH": tmp_path},
        expected_exit_code=1,
    )
    assert f'"etcd Version: {version}"' in result.stderr
    assert "3.4 from 3.4.23 and 3.5 from 3.5.16; install one of those" in result.stderr


@contextlib.contextmanager
def restart_member(cluster, name, binary_path):
    """Yield the launcher of binary_path, which runs instead of the member's present one."""
    members = cluster.list_processes("etcd")
    member = members[name]
    cluster.run_command("local", "stop", name)
    command_line = [
        *(binary_path, "etcd", f"--name={name}", f"--data-dir={member['data_dir']}"),
        f"--listen={member['http_url'].removeprefix('http://')}",
        f"--peer-listen={member['rpc_address']}",
        f"--members={','.join(other['rpc_address'] for other in members.values())}",
    ]
    with start_command(cluster.directory.with_name(name), command_line) as launcher:
        yield launcher


@pytest.mark.parametrize(
    ("target", "signal_number", "expected_exit_code"),
    # On SIGABRT, Go exits with status 2, as after a panic. 2 would mean a configuration error.
    [("etcd", signal.SIGABRT, 1), ("etcd", signal.SIGKILL, 1), ("launcher", signal.SIGTERM, 0)],
)
def test_exit_status(shared_cluster, target, signal_number, expected_exit_code):
    url = shared_cluster.list_processes()["etcd-0"]["http_url"]
    with restart_member(shared_cluster, "etcd-0", BINARY_PATH) as launcher:
        wait_until(lambda: is_voting_member(url, 3), "a serving member")
        pid = launcher.process.pid
        etcd_pid = int(read_process_file(pid, f"task/{pid}/children") or pid)
        os.kill(etcd_pid if target == "etcd" else pid, signal_number)
        launcher.wait_for_exit(expected_exit_code)
        assert not read_process_file(etcd_pid, "cmdline")


@pytest.mark.parametrize("old_names", [["etcd-0"], ["etcd-1", "etcd-2"]])
def test_launchers_of_the_previous_release_take_part_in_a_cold_start(cluster, members, old_names):
    member_ids = [members.get_member_id(name) for name in members.list_names()]
    with record_load(cluster) as load:
        cluster.kill_processes(*members.list_names())
        with contextlib.ExitStack() as launchers:
            for name in old_names:
                launchers.enter_context(restart_member(cluster, name, get_previous_binary()))
            cluster.start_processes(*set(members.list_names()) - set(old_names))
            for name in members.list_names():
                call_method(members.get_url(name), "put", "test/marker", name)
            load.wait_for_service()
        cluster.bring_up()
    assert [members.get_member_id(name) for name in members.list_names()] == member_ids


@pytest.mark.soak
def test_election_timeout_returns_to_normal_on_half_of_the_cpu_time(cluster, members):
    leader_name = members.find_leader()
    with delay_etcd_syncs(cluster, SYNC_DELAY_US), cluster.pause_processes(leader_name):
        wait_until(
            lambda: max(list_election_timeouts(cluster)) > NORMAL_ELECTION_TIMEOUT_MS,
            "a longer election timeout",
        )
    members.wait_for_voters()
    pids = list_member_pids(cluster)

    def has_normal_timeouts():
        pids[:] = filter(None, list_member_pids(cluster))  # Each reset restarts a member.
        return list_election_timeouts(cluster) == [NORMAL_ELECTION_TIMEOUT_MS] * 3

    # The pauses of 60 ms are shorter than the normal election timeout.
    with limit_cpu(pids, share=0.5, period_seconds=0.12):
        wait_until(has_normal_timeouts, "the normal election timeout", 40)
