"""etcd members that return with intact, old, empty and corrupt directories."""

import shutil
import time

import pytest

from harness.events import make_timeline
from harness.recorded_load import record_load
from harness.waiting import wait_until

NAMES = ("etcd-0", "etcd-1", "etcd-2")
MARKER_KEY = "test/marker"
SNAPSHOT_ENTRY_COUNT = 5000
LOG_FILE_SIZE = 64_000_000


def corrupt_log(directory):
    with min((directory / "member/wal").glob("*.wal")).open("r+b") as file:
        file.seek(100)
        byte = file.read(1)[0]
        file.seek(100)
        file.write(bytes([byte ^ 0x55]))


def wait_for_exit(cluster, name):
    wait_until(lambda: name not in cluster.get_pids(), f"the exit of {name}")


@pytest.mark.parametrize("state", ["intact", "old", "empty", "corrupt"])
def test_each_member_returns_in_turn(cluster, members, state):
    with record_load(cluster) as load:
        for name in NAMES:
            # The leader at the kill has seen this member acknowledge entries that the copy lacks.
            old_directory = members.save_directory(name) if state == "old" else None
            load.wait_for_service()
            member_id = members.get_member_id(name)
            cluster.kill_processes(name)
            if state == "corrupt":
                corrupt_log(members.get_directory(name))
            elif state != "intact":
                members.replace_directory(name, old_directory)
            cluster.start_processes(name)
            members.wait_for_voters()
            assert (members.get_member_id(name) == member_id) == (state in ("intact", "old"))
            has_archive = (members.get_directory(name) / "previous-member").exists()
            assert has_archive == (state == "corrupt")


def make_only_copy(cluster, members, state, save_events):
    """Kill etcd-1 and etcd-2, leaving etcd-0 as the only member with some committed entries."""
    old_directory = members.save_directory("etcd-1") if state == "old" else None
    cluster.kill_processes("etcd-2")
    members.put_key("etcd-0", MARKER_KEY)
    save_events()
    cluster.kill_processes("etcd-1")
    members.replace_directory("etcd-1", old_directory)


@pytest.mark.parametrize("state", ["old", "empty"])
def test_stale_quorum_waits_for_the_only_copy(cluster, members, state):
    with record_load(cluster) as load:
        make_only_copy(cluster, members, state, load.wait_for_service)
        cluster.kill_processes("etcd-0")
        cluster.start_processes("etcd-1", "etcd-2")
        for name in ("etcd-1", "etcd-2"):
            members.wait_for_message(name, "--force-start")
            assert members.is_launcher(name)
        cluster.start_processes("etcd-0")
        members.wait_for_voters()
        assert all(members.has_key(name, MARKER_KEY) for name in NAMES)


@pytest.mark.parametrize("state", ["old", "empty"])
def test_stale_quorum_loses_the_only_copy_if_forced(cluster, members, state):
    """The control for the test above: the override starts the members as plain etcd would."""
    make_only_copy(cluster, members, state, lambda: None)
    cluster.kill_processes("etcd-0")
    cluster.run_command("local", "start", "etcd-1", "etcd-2", "--force-start")
    assert not members.has_key("etcd-2", MARKER_KEY)


@pytest.mark.parametrize("state", ["old", "empty"])
def test_two_members_return_beside_the_only_copy(cluster, members, state):
    with record_load(cluster) as load:
        make_only_copy(cluster, members, state, load.wait_for_service)
        cluster.start_processes("etcd-1", "etcd-2")
        members.wait_for_voters()
        assert all(members.has_key(name, MARKER_KEY) for name in NAMES)


def test_two_empty_members_take_the_remaining_log(cluster, members):
    with record_load(cluster):
        # A leader has every committed entry. Once its followers are dead, nothing more commits.
        members.move_leader("etcd-2")
        cluster.kill_processes("etcd-0", "etcd-1")
        cluster.run_command("local", "stop", "etcd-2")
        for name in ("etcd-0", "etcd-1"):
            members.replace_directory(name, None)
        cluster.start_processes(*NAMES)
        members.wait_for_voters()


def test_forced_start_without_a_lost_member(cluster, members):
    with record_load(cluster) as load:
        cluster.kill_processes("etcd-0")
        load.wait_for_service()
        cluster.kill_processes("etcd-1", "etcd-2")
        cluster.run_command("local", "start", "etcd-1", "etcd-2", "--force-start")
        load.wait_for_service()
        cluster.start_processes("etcd-0")
        members.wait_for_voters()


# Only the lines of etcd itself have the key "caller".
@pytest.mark.parametrize(
    "step_message", ["which is removed", "as a learner", "joining as a learner", '"caller"']
)
def test_rejoin_is_interrupted_by_a_crash_of_every_member(cluster, members, step_message):
    with record_load(cluster) as load:
        cluster.kill_processes("etcd-1")
        members.replace_directory("etcd-1", None)
        log_path = members.get_directory("etcd-1").with_name("log")
        log_path.write_text("")
        cluster.start_processes("etcd-1", "--no-wait")
        wait_until(lambda: step_message in log_path.read_text(), step_message)
        cluster.kill_processes(*NAMES)
        cluster.start_processes(*NAMES)
        members.wait_for_voters()
        load.wait_for_service()


def test_launcher_is_killed_throughout_a_rejoin(cluster, members):
    with record_load(cluster):
        for delay_seconds in (0, 0.01, 0.02, 0.04, 0.06, 0.08, 0.12, 0.16, 0.24, 0.32, 0.5):
            cluster.kill_processes("etcd-1")
            members.replace_directory("etcd-1", None)
            for _ in range(2):
                cluster.start_processes("etcd-1", "--no-wait")
                time.sleep(delay_seconds)
                cluster.kill_processes("etcd-1")
            cluster.start_processes("etcd-1")
        members.wait_for_voters()


def test_members_are_killed_throughout_a_bootstrap(cluster, members):
    cluster.kill_processes(*NAMES)
    for name in NAMES:
        members.replace_directory(name, None)
    for delay_seconds in (0, 0.02, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4):
        cluster.start_processes(*NAMES, "--no-wait")
        time.sleep(delay_seconds)
        cluster.kill_processes(*NAMES)
    cluster.start_processes(*NAMES)
    members.wait_for_voters()
    assert len({members.get_status(name)["header"]["cluster_id"] for name in NAMES}) == 1


def test_membership_is_read_from_a_snapshot(cluster, members):
    """The membership is in a snapshot, and the log has several files."""
    with record_load(cluster) as load:
        members.put_key("etcd-0", MARKER_KEY, "x" * (LOG_FILE_SIZE // 256), repeat_count=260)
        members.append_entries("etcd-0", SNAPSHOT_ENTRY_COUNT)
        cluster.kill_processes("etcd-1")
        members.replace_directory("etcd-1", None)
        cluster.start_processes("etcd-1")
        members.wait_for_voters()
        load.wait_for_service()
        member_ids = [members.get_member_id(name) for name in NAMES]
        cluster.kill_processes(*NAMES)
        assert all(list(members.get_directory(name).glob("member/snap/*.snap")) for name in NAMES)
        assert len(list(members.get_directory("etcd-0").glob("member/wal/*.wal"))) > 1
        cluster.start_processes(*NAMES)
        members.wait_for_voters()
        assert [members.get_member_id(name) for name in NAMES] == member_ids


def test_directory_of_another_member_is_refused(cluster, members):
    other_directory = members.save_directory("etcd-0")
    cluster.kill_processes("etcd-1")
    members.replace_directory("etcd-1", other_directory)
    cluster.start_processes("etcd-1")
    wait_for_exit(cluster, "etcd-1")
    assert "belongs to the etcd member at" in members.read_last_run_log("etcd-1")
    assert [path.name for path in members.get_directory("etcd-1").iterdir()] == ["member"]


def test_three_empty_members_form_a_new_cluster(cluster, members):
    cluster.run_command("local", "down")
    old_directory = members.get_directory("etcd-1").with_name("old-data")
    shutil.copytree(members.get_directory("etcd-1"), old_directory)
    for name in NAMES:
        members.replace_directory(name, None)
    assert "waybill recover" in cluster.bring_up(expected_exit_code=1).stderr
    assert cluster.get_pids().keys() == cluster.list_processes().keys()
    assert not members.has_key("etcd-0", "waybill/v1/head")

    # The old log has later terms than the new cluster's, so it must never take part in it.
    cluster.kill_processes("etcd-1")
    members.replace_directory("etcd-1", old_directory)
    cluster.start_processes("etcd-1")
    wait_for_exit(cluster, "etcd-1")
    assert "belongs to etcd cluster" in members.read_last_run_log("etcd-1")


def test_default_reads_continue_without_any_coordinator_host(cluster, members):
    events = make_timeline(20)
    names = [*cluster.list_processes("coordinator"), *NAMES]
    apis = [cluster.get_api(name) for name in cluster.list_processes("node")]
    with record_load(cluster, has_other_events=True):
        token = apis[0].save_events(events)["token"]
        cluster.kill_processes(*names)
        time.sleep(2)  # Beyond the one second that a coordinator's last answer covers.
        for api in apis:
            for parameters in ({}, {"token": token}):
                timeline = api.get_timeline(events[0]["shipment_id"], "bounded", **parameters)
                assert timeline["events"] == events
        apis[0].post_events(make_timeline(1)).parse_error(503)
        cluster.bring_up()
