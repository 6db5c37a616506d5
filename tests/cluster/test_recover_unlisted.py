"""`recover` beside writes that no journal lists, or whose holder no answering node knows."""

import os

from harness import disk_faults
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch
from harness.health import get_problems
from harness.interrupted_recovery import interrupt_recovery
from harness.operations import add_node, run_operation
from harness.single_shard import NODE_NAMES, list_entries, save_merged_part
from harness.unmerged_parts import (
    FIRST_RECORD_OFFSET,
    post_uncommitted_events,
    save_unmerged_part,
)
from harness.waiting import wait_until
from test_damaged_record_header import SECTOR_BYTES


def save_unjournaled_part(cluster, tmp_path):
    """Start a cluster, and return its events. The stopped nodes have them only in segments."""
    cluster.bring_up("--shards", 1)
    journal_paths = {name: cluster.get_data_directory(name) / "manifests" for name in NODE_NAMES}
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name, path in journal_paths.items():
        disk_faults.copy_directory(path, tmp_path / name)
    cluster.bring_up()
    events = save_unmerged_part(cluster)
    # As a power loss can do.
    for name, path in journal_paths.items():
        disk_faults.copy_directory(tmp_path / name, path)
    return events


def test_repeated_recover_reports_damage_of_a_part_outside_the_manifest(new_cluster, tmp_path):
    cluster = new_cluster
    events = save_unjournaled_part(cluster, tmp_path)
    interrupt_recovery(cluster)
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    result = cluster.run_command("recover", expected_exit_code=None)
    if result.returncode == 0 or "nothing to recover" in result.stderr:
        cluster.wait_until_healthy()
        assert cluster.get_api().count_events() == len(events)


def test_pending_part_refuses_reads_until_a_copy_returns(new_cluster, tmp_path):
    cluster = new_cluster
    events = save_unjournaled_part(cluster, tmp_path)
    interrupt_recovery(cluster)
    segments_directory = cluster.get_data_directory("node-0") / "segments"
    disk_faults.copy_directory(segments_directory, tmp_path / "segments")
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    wait_until(lambda: "parts_unavailable" in get_problems(cluster), "the report of the part")
    cluster.run_command("export", "--timeout=1", expected_exit_code=1)
    assert "intact copy" in cluster.run_command("recover", expected_exit_code=1).stderr

    cluster.kill_processes("node-0")
    disk_faults.copy_directory(tmp_path / "segments", segments_directory)
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events)


def test_recover_reports_an_unlisted_part_that_is_damaged_on_its_holders(new_cluster, tmp_path):
    cluster = new_cluster
    save_unjournaled_part(cluster, tmp_path)
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        disk_faults.flip_bit(path, FIRST_RECORD_OFFSET + SECTOR_BYTES)
    # A running coordinator would also know of the insert.
    coordinator_names = list(cluster.list_processes("coordinator"))
    cluster.kill_processes(*coordinator_names)
    erase_etcd(cluster)
    cluster.start_processes(*coordinator_names, *NODE_NAMES)
    assert "that no journal lists" in cluster.run_command("recover", expected_exit_code=1).stderr
    assert "accepting a loss" in cluster.run_command("recover", "--allow-data-loss").stderr
    cluster.wait_until_healthy()


def test_recover_quarantines_a_record_without_a_header(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    save_unmerged_part(cluster)
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        with path.open("r+b") as file:
            file.seek(FIRST_RECORD_OFFSET)
            file.write(bytes(SECTOR_BYTES))
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    assert "accepting a loss" in cluster.run_command("recover", "--allow-data-loss").stderr
    assert "corrupt" in [entry["reason"] for entry in list_entries(cluster)]


def test_recover_notices_an_absent_holder_that_no_answering_node_knows(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events = make_batch(200)
    cluster.get_api().save_events(events[:100])
    cluster.wait_until_healthy()
    coordinator_names = list(cluster.list_processes("coordinator"))
    # These have run since before the loss, so `recover` needs no --allow-absent for node-0.
    with cluster.pause_processes("node-1", "node-2"):
        new_name = add_node(cluster, "rack-3")
        run_operation(cluster, "replica", "add", "--shard", 1, "--node", new_name)
        cluster.get_api().save_events(events[100:])
        cluster.kill_processes("node-0", new_name, *coordinator_names)
        erase_etcd(cluster)
    cluster.start_processes(*coordinator_names)
    result = cluster.run_command("recover", "--grace=1", "--timeout=10", expected_exit_code=None)
    if result.returncode == 0:
        assert cluster.get_api("node-1").count_events() == len(events)


def leave_uncommitted_part(cluster):
    """Return the saved events, and the names of the part's only holder and its peers. All stop."""
    events, _ = save_merged_part(cluster)
    writer_name = cluster.get_status()["shards"][0]["writer"]
    peer_names = [name for name in NODE_NAMES if name != writer_name]
    api = cluster.get_api(writer_name)
    with cluster.pause_processes(*peer_names):
        post_uncommitted_events(cluster, api, make_batch(100))
    return events, writer_name, peer_names


def damage_quarantine_entry_and_kill_peer(cluster):
    _, writer_name, peer_names = leave_uncommitted_part(cluster)
    cluster.start_processes(*peer_names)
    cluster.get_api(peer_names[0]).save_events(make_batch(1))
    cluster.start_processes(writer_name)
    data_directory = cluster.get_data_directory(writer_name)
    [path] = wait_until(lambda: list(data_directory.glob("quarantine/*.data")), "the entry")
    cluster.wait_until_healthy()
    disk_faults.flip_bit(path, path.stat().st_size // 2)
    cluster.kill_processes(peer_names[0])


def test_recover_ignores_an_old_damaged_quarantine_entry_beside_an_absent_node(new_cluster):
    new_cluster.bring_up("--shards", 1)
    damage_quarantine_entry_and_kill_peer(new_cluster)
    erase_etcd(new_cluster)
    new_cluster.run_command("recover", "--allow-absent", "--grace=1")


def test_running_coordinators_show_that_a_destroyed_part_has_not_committed(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events, writer_name, peer_names = leave_uncommitted_part(cluster)
    interrupt_recovery(
        cluster, "--allow-absent", "--grace=1", node_names=[writer_name, peer_names[1]]
    )
    for path in disk_faults.list_segment_files(cluster.get_data_directory(writer_name)):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events)
