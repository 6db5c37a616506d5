"""etcd members that may have forked, that cannot work, or that belong to another cluster."""

import base64
import contextlib
import os
import re
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness.cluster import reserve_cluster
from harness.commands import start_waybill
from harness.etcd import EtcdMembers, erase_etcd, send_request
from harness.etcd_forks import RELAUNCH_MESSAGE, copy_members, restore_members, start_forked_member
from harness.events import assert_stored_once, make_batch
from harness.health import get_problems
from harness.network import CLIENT_NAME
from harness.slow_processes import delay_syncs
from harness.waiting import wait_until

MEMBER_NAMES = ["etcd-0", "etcd-1", "etcd-2"]
HUNG_SYNC_US = 600_000_000
# Of `coordinator replace`, for a refusal that rests on no timeout.
REFUSAL_DELAY_SECONDS = 5
MARK_MESSAGE = "the absent member will rejoin"


def list_member_ids(members, name):
    return {member["ID"] for member in members.list_members(name).values()}


def read_process_field(pid, name):
    [text] = re.findall(rf"^{name}:\s(\d+)", Path(f"/proc/{pid}/status").read_text(), re.MULTILINE)
    return int(text)


@contextlib.contextmanager
def pause_supervisor(cluster, name):
    """name must have started etcd."""
    pid = read_process_field(cluster.get_pids()[name], "PPid")
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def wait_for_rejoin(members, name, old_id):
    other_name = next(other for other in MEMBER_NAMES if other != name)
    wait_until(lambda: old_id not in list_member_ids(members, other_name), f"the removal of {name}")
    members.wait_for_voters()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_member_that_the_others_resumed_without_passes_its_launcher(cluster, members, fault):
    events = make_batch(200)
    old_id = members.list_members("etcd-1")["etcd-0"]["ID"]
    with contextlib.ExitStack() as stack:
        if fault == "kill":
            cluster.kill_processes("etcd-0")
        else:
            stack.enter_context(cluster.pause_processes("etcd-0"))
        cluster.get_api().save_events(events[:100])
        cluster.kill_processes("etcd-1")
        cluster.start_processes("etcd-1")
        cluster.get_api().save_events(events[100:])
        members.wait_for_message("etcd-1", MARK_MESSAGE)
    if fault == "kill":
        # Its log is behind the one that the others resumed from, so etcd keeps three voters.
        cluster.start_processes("etcd-0")
        members.wait_for_voters()
        assert members.list_members("etcd-1")["etcd-0"]["ID"] == old_id
        assert not members.has_key("etcd-1", f"waybill/v1/member/excluded/{old_id:016x}")
    else:
        wait_until(lambda: RELAUNCH_MESSAGE in cluster.read_log("etcd-0"), "a new launch plan")
        members.wait_for_voters()
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events)


def test_member_that_is_ahead_of_the_resumed_ones_rejoins_as_a_learner(cluster, members, tmp_path):
    old_id = members.list_members("etcd-1")["etcd-0"]["ID"]
    copy_members(cluster, tmp_path)
    members.put_key("etcd-0", "lost")
    restore_members(cluster, tmp_path, MEMBER_NAMES[1:])
    cluster.run_command("local", "start", *MEMBER_NAMES[1:], "--force-start")
    # A second resumption, from a later position, must not replace the mark.
    members.put_key("etcd-1", "kept", repeat_count=30)
    wait_until(
        lambda: members.has_key("etcd-1", f"waybill/v1/member/excluded/{old_id:016x}"), "the mark"
    )
    cluster.kill_processes("etcd-1")
    log_offset = len(cluster.read_log("etcd-1"))  # The previous run has logged the same message.
    cluster.run_command("local", "start", "etcd-1", "--force-start")
    wait_until(lambda: MARK_MESSAGE in cluster.read_log("etcd-1")[log_offset:], "the resumption")
    cluster.start_processes("etcd-0", *cluster.list_processes("coordinator"))
    wait_for_rejoin(members, "etcd-0", old_id)
    assert members.has_key("etcd-0", "kept") and not members.has_key("etcd-0", "lost")


def test_member_whose_state_lags_at_the_same_log_index_rejoins(cluster, members, tmp_path):
    old_id = members.list_members("etcd-1")["etcd-0"]["ID"]
    start_forked_member(cluster, tmp_path)
    wait_until(lambda: RELAUNCH_MESSAGE in cluster.read_log("etcd-0"), "a new launch plan")
    cluster.start_processes(*cluster.list_processes("coordinator"))
    wait_for_rejoin(members, "etcd-0", old_id)
    assert members.has_key("etcd-0", "kept") and not members.has_key("etcd-0", "branch")


def test_commit_through_a_forked_member_does_not_freeze_the_log(cluster, members, tmp_path):
    events = make_batch(120)
    head_key = "waybill/v1/head"
    old_head = base64.b64decode(members.call_method("etcd-0", "get", head_key)["kvs"][0]["value"])
    cluster.get_api().save_events(events[:100])
    start_forked_member(cluster, tmp_path, head_key, old_head.decode())
    wait_until(lambda: not members.is_launcher("etcd-0"), "the start of etcd")
    # Otherwise the supervisor would soon stop the member.
    with pause_supervisor(cluster, "etcd-0"):
        members.wait_for_voters()
        members.move_leader("etcd-0")  # The appender prefers the leader.
        cluster.start_processes("coordinator-0")
        for event in events[100:]:
            cluster.get_api().save_events([event])
    cluster.bring_up()
    assert_stored_once(cluster.get_api().export_events(), events)


def test_status_names_the_remedy_for_the_loss_of_one_of_two_voters(cluster, members):
    events = make_batch(100)
    cluster.get_api().save_events(events)
    member_id = members.get_member_id("etcd-0")
    cluster.kill_processes("etcd-0")
    url = members.get_url("etcd-1")

    def is_removed():
        send_request(url, "member", "remove", member_id)
        return "etcd_voter_missing" in get_problems(cluster)

    wait_until(is_removed, "two voters")
    cluster.kill_processes("etcd-1")
    remedy = "start three members with empty directories and run `waybill recover`"
    wait_until(
        lambda: remedy in get_problems(cluster).get("etcd_member_down", {}).get("remedy", ""),
        "the remedy",
    )
    erase_etcd(cluster)
    cluster.run_command("recover")
    assert_stored_once(cluster.get_api().export_events(), events)


def test_replacement_outlasts_a_stall_of_a_member_that_stays(cluster, members, tmp_path):
    arguments = ("coordinator", "replace", "coordinator-0", "coordinator-3")
    with contextlib.ExitStack() as stack:
        with cluster.pause_processes("etcd-1"):
            command = stack.enter_context(
                start_waybill(tmp_path / "replace", *arguments, "--dir", cluster.directory)
            )
            time.sleep(2 * REFUSAL_DELAY_SECONDS)
        command.wait_for_exit()
    assert members.list_members("etcd-1").keys() == {"etcd-1", "etcd-2", "etcd-3"}


def test_restart_for_a_longer_election_timeout_checks_the_directory(isolated_cluster):
    cluster, members = isolated_cluster, EtcdMembers(isolated_cluster)
    leader_name = members.find_leader()
    # Only a member that has resumed has a command line without the other members.
    name = next(name for name in MEMBER_NAMES if name != leader_name)
    cluster.run_command("local", "stop", name)
    cluster.start_processes(name)
    members.wait_for_voters()
    old_status = members.get_status(name)["header"]
    others = [other for other in MEMBER_NAMES if other != name]
    members.move_leader(others[0])
    # The restart follows failed elections, which need the leader's packets to be lost.
    shutil.rmtree(members.get_directory(name) / "member")
    start_count = cluster.read_log(name).count("restarting it with a longer")
    with cluster.network.partition_two_way([name], others[:1]):
        wait_until(
            lambda: (
                cluster.read_log(name).count("restarting it with a longer") > start_count
                or name not in cluster.get_pids()
            ),
            "a restart or an exit of etcd",
        )
    cluster.start_processes(name)
    wait_for_rejoin(members, name, old_status["member_id"])
    assert members.get_status(name)["header"]["cluster_id"] == old_status["cluster_id"]
    cluster.get_api().save_events(make_batch(10))


def test_member_restarts_while_the_others_cannot_reach_each_other(isolated_cluster):
    cluster, members = isolated_cluster, EtcdMembers(isolated_cluster)
    events = make_batch(200)
    with cluster.network.partition_two_way(["etcd-1"], ["etcd-2"]):
        cluster.get_api().save_events(events[:100])
        cluster.run_command("local", "stop", "etcd-0")
        cluster.start_processes("etcd-0")
        cluster.get_api().save_events(events[100:])
    members.wait_for_voters()
    assert_stored_once(cluster.get_api().export_events(), events)


def test_host_with_a_hung_disk_is_replaced(cluster, members):
    wait_until(lambda: not members.is_launcher("etcd-0"), "the start of etcd")
    pid = cluster.get_pids()["etcd-0"]
    pids = [pid, read_process_field(pid, "PPid")]  # The launcher may start another etcd.
    with delay_syncs(pids, HUNG_SYNC_US):
        wait_until(lambda: read_process_field(pids[1], "TracerPid"), "the attachment of strace")
        cluster.get_api().save_events(make_batch(10))
        with start_waybill(
            cluster.directory.parent / "replace",
            *("coordinator", "replace", "coordinator-0", "coordinator-3"),
            *("--dir", cluster.directory),
        ) as command:
            wait_until(lambda: "removing coordinator" in command.read_stderr(), "the last step")
    assert members.list_members("etcd-1").keys() == {"etcd-1", "etcd-2", "etcd-3"}


def test_unreachable_host_is_not_removed_at_once(isolated_cluster, tmp_path):
    cluster, members = isolated_cluster, EtcdMembers(isolated_cluster)
    old_names = ["etcd-0", "coordinator-0"]
    other_names = [CLIENT_NAME, *cluster.list_processes().keys() - set(old_names)]
    arguments = ("coordinator", "replace", "coordinator-0", "coordinator-3")
    with (
        cluster.network.partition_two_way(old_names, other_names),
        start_waybill(tmp_path / "replace", *arguments, "--dir", cluster.directory) as command,
    ):
        wait_until(
            lambda: any(text in command.read_stderr() for text in ("to time out", "removing")),
            "the first step",
        )
        assert "to time out" in command.read_stderr().partition("removing")[0]
        cluster.get_api().save_events(make_batch(10))
    members.wait_for_voters()


def test_coordinator_ignores_an_address_that_another_cluster_reuses(cluster, tmp_path):
    with reserve_cluster(tmp_path / "other") as other:
        other.bring_up("--shards", 1)
        urls = [
            f"127.0.0.1:{cluster.base_port + 90}",  # Its own member, which has not started.
            other.list_processes()["etcd-0"]["http_url"],
            *(cluster.list_processes()[name]["http_url"] for name in MEMBER_NAMES[:2]),
        ]
        with start_waybill(
            *(tmp_path / "new", "coordinator", "--name=new", "--rack=rack-0"),
            *(f"--listen=127.0.0.1:{cluster.base_port + 92}", f"--etcd={','.join(urls)}"),
        ) as coordinator:
            wait_until(lambda: "registered as" in coordinator.read_stderr(), "a registration")
            assert "new" not in [entry["name"] for entry in other.get_status()["coordinators"]]
            assert "new" in [entry["name"] for entry in cluster.get_status()["coordinators"]]


def fork_member_with_a_higher_term(cluster, members, tmp_path):
    copy_members(cluster, tmp_path)
    for name in MEMBER_NAMES * 3:  # Each transfer raises the term of the branch that is lost.
        members.move_leader(name)
    members.put_key("etcd-0", "lost")
    restore_members(cluster, tmp_path, MEMBER_NAMES[1:])
    cluster.run_command("local", "start", *MEMBER_NAMES[1:], "--force-start")
    wait_until(
        lambda: any(MARK_MESSAGE in cluster.read_log(name) for name in MEMBER_NAMES[1:]), "the mark"
    )
    members.put_key("etcd-1", "kept", repeat_count=30)
    cluster.start_processes(*cluster.list_processes("coordinator"))
    cluster.get_api().save_events(make_batch(10))


def assert_quorum_keeps_its_branch(cluster, members):
    api = cluster.get_api()
    wait_until(lambda: api.post_events(make_batch(1)).status_code == 200, "a write", 20)
    members.wait_for_voters()
    assert all(members.has_key(name, "kept") for name in MEMBER_NAMES)


def test_forked_member_that_starts_without_a_quorum_does_not_lead(cluster, members, tmp_path):
    fork_member_with_a_higher_term(cluster, members, tmp_path)
    cluster.kill_processes("etcd-2")
    log_offset = len(cluster.read_log("etcd-0"))
    cluster.start_processes("etcd-0")
    wait_until(
        lambda: any(
            message in cluster.read_log("etcd-0")[log_offset:]
            for message in ("became leader", "will rejoin")
        ),
        "the launch plan of etcd-0",
    )
    cluster.start_processes("etcd-2")
    assert_quorum_keeps_its_branch(cluster, members)


@pytest.mark.soak
def test_forked_member_does_not_lead_after_a_restart_of_all(cluster, members, tmp_path):
    fork_member_with_a_higher_term(cluster, members, tmp_path)
    cluster.kill_processes(*MEMBER_NAMES[1:])
    cluster.start_processes(*MEMBER_NAMES)
    assert_quorum_keeps_its_branch(cluster, members)
