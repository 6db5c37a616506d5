"""`waybill recover` with replicas that are damaged, lagging or late."""

import collections
import os
import re
import shutil

import pytest

from harness import disk_faults
from harness.commands import start_waybill
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch
from harness.health import get_problems
from harness.interrupted_recovery import interrupt_recovery
from harness.single_shard import NODE_NAMES, list_entries, save_merged_part
from harness.slow_processes import delay_syncs
from harness.unmerged_parts import FIRST_RECORD_OFFSET, save_unmerged_part
from harness.waiting import wait_until

HOLDER_NAMES = NODE_NAMES[:2]
PART_DAMAGE = {
    "removal": lambda path: path.unlink(),
    "truncation": lambda path: disk_faults.truncate_file(path, 1000),
    "flipped_bit": lambda path: disk_faults.flip_bit(path, 100),
}


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def stop_nodes(cluster, *names):
    cluster.run_command("local", "stop", *names)


def save_part_on_two_replicas(cluster):
    """Stop every node. Return all events, and node-0's file of those that node-2 lacks."""
    first_events, _ = save_merged_part(cluster)
    stop_nodes(cluster, "node-2")
    events, paths = save_merged_part(cluster, HOLDER_NAMES)
    stop_nodes(cluster, *HOLDER_NAMES)
    return first_events + events, paths[0]


def assert_recovery_waits_for_node_1(cluster, tmp_path, events):
    erase_etcd(cluster)
    cluster.start_processes("node-0", "node-2")
    arguments = ("recover", "--grace=1", "--allow-absent")
    result = cluster.run_command(*arguments, "--timeout=10", expected_exit_code=1)
    assert "node-0 is not intact" in result.stderr and "node-1 did not answer" in result.stderr

    with start_waybill(tmp_path / "recover", *arguments, "--dir", cluster.directory) as command:
        wait_until(lambda: "waiting for every node" in command.read_stderr(), "the wait")
        cluster.start_processes("node-1")
        command.wait_for_exit()
    assert_stored_once(cluster.get_api().export_events(), events)


@pytest.mark.parametrize("damage", PART_DAMAGE)
def test_recover_waits_for_the_other_holder_of_a_damaged_part(cluster, tmp_path, damage):
    events, path = save_part_on_two_replicas(cluster)
    PART_DAMAGE[damage](path)
    assert_recovery_waits_for_node_1(cluster, tmp_path, events)


def test_recover_waits_for_the_other_holder_of_removed_segments(cluster, tmp_path):
    events, _ = save_merged_part(cluster)
    stop_nodes(cluster, "node-2")
    new_events = make_batch(100)
    cluster.get_api().save_events(new_events)
    cluster.kill_processes(*HOLDER_NAMES)  # Usually before a journal lists the insert.
    shutil.rmtree(cluster.get_data_directory("node-0") / "segments")
    assert_recovery_waits_for_node_1(cluster, tmp_path, events + new_events)


@pytest.mark.parametrize("loss", ["old_disk", "accepted"])
def test_late_replica_inserts_its_rows_without_an_operator(cluster, tmp_path, loss):
    first_events, _ = save_merged_part(cluster)
    data_directory = cluster.get_data_directory("node-0")
    stop_nodes(cluster, "node-0", "node-2")
    disk_faults.copy_directory(data_directory, tmp_path / "old")
    cluster.start_processes("node-0")
    wait_until(cluster.get_api().is_ready, "the readiness of node-0")
    events, _ = save_merged_part(cluster, HOLDER_NAMES)
    stop_nodes(cluster, *HOLDER_NAMES)
    if loss == "old_disk":
        disk_faults.copy_directory(tmp_path / "old", data_directory)
    else:
        disk_faults.wipe_directory(data_directory)
    erase_etcd(cluster)
    cluster.start_processes("node-0", "node-2")
    refusal = cluster.run_command("recover", "--grace=1", "--timeout=10", expected_exit_code=1)
    assert "node-1 did not answer" in refusal.stderr
    flag = "--allow-data-loss" if loss == "accepted" else "--allow-absent"
    assert cluster.run_json_command("recover", "--grace=1", flag)["row_count"] == len(first_events)

    cluster.start_processes("node-1")
    events += first_events
    wait_until(lambda: cluster.get_status()["shards"][0]["row_count"] == len(events), "every event")
    cluster.wait_until_healthy()
    cluster.run_command("quarantine", "purge", "--all")
    assert list_entries(cluster) == []
    assert_stored_once(cluster.get_api().export_events(), events)


def test_recover_counts_moves_to_the_quarantine_as_progress(cluster):
    events = make_batch(20)
    settings_path = cluster.directory / "node.toml"
    stop_nodes(cluster, *NODE_NAMES)
    settings_path.write_text("insert_merge_delay_ms = 60000\n")
    cluster.bring_up()
    for event in events:
        cluster.get_api().save_events([event])
    stop_nodes(cluster, *NODE_NAMES)
    settings_path.unlink()
    cluster.start_processes(*HOLDER_NAMES)
    wait_until(cluster.get_api().is_ready, "the readiness of node-0")
    wait_until(lambda: len(cluster.list_parts(0, "node-0")) < 10, "a merge of the insert parts")
    erase_etcd(cluster)
    cluster.start_processes("node-2")
    with delay_syncs([cluster.get_pids()["node-2"]], delay_us=100_000):
        progress = cluster.run_command("recover").stderr
    counts = set(re.findall(r"(\d+) events done, (\d+) quarantine entries left", progress))
    # The entry count falls several times before node-2 inserts an event.
    assert max(collections.Counter(event_count for event_count, _ in counts).values()) >= 4
    assert_stored_once(cluster.get_api().export_events(), events)


def test_recover_avoids_the_damaged_part_of_a_lagging_replica(cluster, tmp_path):
    # A split and a merge rewrite the part, so all journals have the same row count.
    events, paths = save_merged_part(cluster)
    data_directory = cluster.get_data_directory("node-0")
    stop_nodes(cluster, "node-0")
    disk_faults.copy_directory(data_directory, tmp_path / "old")
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()
    shard_id = cluster.get_status()["shards"][0]["id"]
    successor_ids = cluster.run_json_command("shard", "split", shard_id, "--wait")["created_shards"]
    wait_until(lambda: not any(path.exists() for path in paths), "the rewrite of the part")
    cluster.run_command("shard", "merge", *successor_ids, "--wait")
    stop_nodes(cluster, *NODE_NAMES)
    disk_faults.copy_directory(tmp_path / "old", data_directory)
    disk_faults.flip_bit(paths[0], 100)
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    assert cluster.run_json_command("recover")["row_count"] == len(events)
    assert_stored_once(cluster.get_api("node-1").export_events(), events)


def test_recover_combines_replicas_that_each_lack_another_part(cluster):
    parts = [save_merged_part(cluster) for _ in NODE_NAMES]
    stop_nodes(cluster, *NODE_NAMES)
    for index, damage_file in enumerate(PART_DAMAGE.values()):
        damage_file(parts[index][1][index])
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    cluster.run_command("recover")
    cluster.wait_until_healthy()
    events = [event for part_events, _ in parts for event in part_events]
    assert_stored_once(cluster.get_api().export_events(), events)


@pytest.mark.parametrize("flags", [(), ("--force",)], ids=["resumed", "forced"])
def test_repeated_recover_reports_damage_after_the_first_survey(cluster, flags):
    save_unmerged_part(cluster)
    interrupt_recovery(cluster)
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    wait_until(lambda: "parts_unavailable" in get_problems(cluster), "the report of the part")
    cluster.run_command("recover", "--timeout", 5, *flags, expected_exit_code=1)
    result = cluster.run_command("recover", "--force", "--allow-data-loss")
    assert "accepting a loss" in result.stderr
    cluster.wait_until_healthy()
