"""A small etcd quota."""

import contextlib
import time
from pathlib import Path

import pytest

from harness.etcd import EtcdMembers, send_request
from harness.events import assert_stored_once, make_batch
from harness.recorded_load import record_load
from harness.slow_processes import delay_syncs
from harness.units import MIB
from harness.waiting import wait_until

CHECKPOINT_RECORD_COUNT = 500
FILLER_SIZE = MIB // 4
FILLER_PREFIX = "test/filler/"


@pytest.fixture
def members(new_cluster):
    return EtcdMembers(new_cluster)


def configure_quota(cluster, quota_mib):
    cluster.directory.mkdir(exist_ok=True)
    (cluster.directory / "etcd.toml").write_text(f"quota_mib = {quota_mib}\n")


def count_log_messages(cluster, text):
    processes = cluster.list_processes("coordinator").values()
    return sum(Path(process["log_file"]).read_text().count(text) for process in processes)


def get_revision(members):
    return int(members.get_status("etcd-0")["header"]["revision"])


def count_records(members):
    return members.call_method("etcd-0", "get", "waybill/v1/record/", "--prefix", "--limit=1")[
        "count"
    ]


def restart_members(cluster, members, quota_mib):
    """Change the quota online, one member at a time."""
    configure_quota(cluster, quota_mib)
    for name in members.list_names():
        cluster.run_command("local", "stop", name)
        cluster.start_processes(name)
        members.wait_for_voters()


def test_size_levels_off(new_cluster, members):
    cluster = new_cluster
    configure_quota(cluster, 64)
    config_text = f"checkpoint_records = {CHECKPOINT_RECORD_COUNT}\n"
    (cluster.directory / "coordinator.toml").write_text(config_text)
    cluster.bring_up("--shards", 2)
    with record_load(cluster):
        # Records are trimmed, and the history of the trimmed and overwritten keys is compacted.
        wait_until(lambda: get_revision(members) > 3 * CHECKPOINT_RECORD_COUNT, "three checkpoints")
        assert count_records(members) < 2.5 * CHECKPOINT_RECORD_COUNT
        url, key = members.get_url("etcd-0"), "waybill/v1/head"
        assert send_request(url, "get", key)
        wait_until(lambda: not send_request(url, "get", key, "--rev=100"), "a compaction")
    assert count_log_messages(cluster, "quota is full") == 0


def test_history_that_fills_the_quota_is_reclaimed(new_cluster, members):
    cluster = new_cluster
    configure_quota(cluster, 8)
    cluster.bring_up("--shards", 2)
    with record_load(cluster) as load:
        # Four times the quota, of which only the last value is live. One member is down at first.
        cluster.kill_processes("etcd-2")
        for index in range(4 * 8 * MIB // FILLER_SIZE):
            members.put_key("etcd-0", FILLER_PREFIX, "x" * FILLER_SIZE)
            if index == 2 * 8 * MIB // FILLER_SIZE:
                cluster.start_processes("etcd-2")
        load.wait_for_service()
        cluster.bring_up()
    assert count_log_messages(cluster, "disarmed etcd's space alarm") >= 2


def test_member_with_a_hung_disk_is_not_defragmented(new_cluster, members):
    cluster = new_cluster
    configure_quota(cluster, 8)
    cluster.bring_up("--shards", 1)
    members.wait_for_voters()
    # Another coordinator would find the member busy with its defragmentation, and skip it.
    cluster.kill_processes("coordinator-1", "coordinator-2")
    with contextlib.ExitStack() as stack:
        # A member whose disk hangs in a commit of its database would not even answer.
        with cluster.pause_processes("coordinator-0"):
            members.move_leader("etcd-0")
            time.sleep(0.5)
            pid = cluster.get_pids()["etcd-2"]
            stack.enter_context(delay_syncs([pid], 600_000_000))
            status_path = Path(f"/proc/{pid}/status")
            wait_until(lambda: "TracerPid:\t0" not in status_path.read_text(), "strace")
            url = members.get_url("etcd-0")
            # So it must hang on an entry that cannot commit yet.
            with cluster.pause_processes("etcd-1"):
                send_request(url, "put", FILLER_PREFIX, "value")

        def fill_quota():
            send_request(url, "put", FILLER_PREFIX, input_text="x" * FILLER_SIZE)
            return count_log_messages(cluster, "quota is full")

        wait_until(fill_quota, "a full quota")
        wait_until(lambda: count_log_messages(cluster, "disarmed"), "the end of the alarm")
        cluster.get_api().save_events(make_batch(10))
        assert count_log_messages(cluster, "cannot defragment") == 0


def test_live_data_above_the_quota_gives_retryable_errors(new_cluster, members):
    cluster = new_cluster
    cluster.bring_up("--shards", 2)
    api = cluster.get_api()
    saved_events, refused_events = make_batch(20), make_batch(20)
    with record_load(cluster, has_other_events=True) as load:
        api.save_events(saved_events)
        for index in range(6 * MIB // FILLER_SIZE):
            members.put_key("etcd-0", f"{FILLER_PREFIX}{index}", "x" * FILLER_SIZE)
        restart_members(cluster, members, 4)
        wait_until(lambda: count_log_messages(cluster, "--quota-mib") >= 2, "repeated exhaustion")

        api.post_events(refused_events).parse_error(503)
        event = saved_events[0]
        assert api.get_timeline(event["shipment_id"], "bounded")["events"] == [event]

        restart_members(cluster, members, 64)
        load.wait_for_service()
        api.save_events(refused_events)
    assert_stored_once(api.export_events(), saved_events + refused_events)
