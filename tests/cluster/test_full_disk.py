"""Nodes whose data directories are small ext4 file systems that fill up."""

import os

import pytest

from harness import disk_faults
from harness.commands import run_tool
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch, make_event, sort_events
from harness.health import wait_for_problems
from harness.log_rollback import roll_back_both_holders
from harness.operations import (
    add_node_beside,
    assert_settled,
    get_refusal,
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
    wait_for_replica_state,
)
from harness.power_loss import find_skip_reason
from harness.retention import DAY, make_aged_events
from harness.scenarios import wait_for_empty_directories
from harness.single_shard import merge_insert_parts, save_merged_part
from harness.small_disks import (
    RESERVE_BYTES,
    fill_disk,
    free_disk,
    reserve_cluster_with_small_disks,
    wait_for_full_nodes,
)
from harness.units import MIB
from harness.upgrades import start_previous_release
from harness.waiting import wait_until

SKIP_REASON = find_skip_reason()
pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))

NODE_NAMES = ["node-0", "node-1", "node-2"]


@pytest.fixture
def unstarted_cluster(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, NODE_NAMES) as cluster:
        yield cluster


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.bring_up("--shards", 1)
    return unstarted_cluster


def save_batch(cluster, events):
    batch = make_batch(100)
    cluster.get_api().save_events(batch)
    events += batch


def wait_for_refusal(cluster, events):
    """Write until the disks are full. Add the saved events to events, and return the others."""
    refused_events = []

    def send_batch():
        batch = make_batch(500, description=os.urandom(500).hex())
        response = cluster.get_api().post_events(batch)
        if response.status_code == 200:
            events.extend(batch)
            return False
        refused_events.extend(batch)
        error = response.parse_error(response.status_code)
        assert error["retryable"]
        return "the disk is full" in error["message"]

    wait_until(send_batch, "a write that is refused for a lack of space")
    return refused_events


def wait_for_merges(cluster):
    wait_until(
        lambda: sum(part["level"] == 0 for part in cluster.list_parts(0)) < 2, "insert merges"
    )


def assert_recovers(cluster, events):
    save_batch(cluster, events)
    wait_for_full_nodes(cluster, [])
    cluster.wait_until_healthy()
    cluster.run_command("verify")
    for name in NODE_NAMES:
        assert_stored_once(cluster.get_api(name).export_events(), events)


def test_writes_stop_at_the_reserve_and_resume_without_a_restart(cluster):
    pids = cluster.get_pids()
    events = []
    for name in NODE_NAMES:
        fill_disk(cluster, name, remaining_bytes=RESERVE_BYTES + 12 * MIB)

    refused_events = wait_for_refusal(cluster, events)
    assert events
    wait_for_merges(cluster)
    assert_stored_once(cluster.get_api().export_events(), events)

    for name in NODE_NAMES:
        free_disk(cluster, name)
    cluster.get_api().save_events(refused_events)
    assert_recovers(cluster, events + refused_events)
    assert cluster.get_pids() == pids


def test_replica_with_a_full_disk_yields_its_roles(cluster):
    pids = cluster.get_pids()
    events = []
    save_batch(cluster, events)
    full_name = cluster.get_status()["shards"][0]["writer"]
    fill_disk(cluster, full_name)
    wait_for_full_nodes(cluster, [full_name])

    for _ in range(5):
        save_batch(cluster, events)
    [shard] = cluster.get_status()["shards"]
    assert shard["writable"] and shard["writer"] != full_name
    wait_for_merges(cluster)
    assert_stored_once(cluster.get_api(full_name).export_events(), events)

    # With a second full disk, the shard has no quorum.
    fill_disk(cluster, shard["writer"])
    wait_for_full_nodes(cluster, sorted([full_name, shard["writer"]]))
    assert not cluster.get_status()["shards"][0]["writable"]
    refused_events = wait_for_refusal(cluster, events)

    free_disk(cluster, full_name)
    free_disk(cluster, shard["writer"])
    cluster.get_api().save_events(refused_events)
    assert_recovers(cluster, events + refused_events)
    assert cluster.get_pids() == pids


def test_nodes_restart_on_full_disks_and_serve_reads(cluster):
    events = []
    save_batch(cluster, events)
    cluster.wait_until_healthy()
    cluster.run_command("verify")
    cluster.kill_processes(*NODE_NAMES)
    for name in NODE_NAMES:
        fill_disk(cluster, name)
    cluster.start_processes(*NODE_NAMES)
    wait_for_full_nodes(cluster, NODE_NAMES)
    wait_for_problems(cluster, "shard_unwritable", "disk_full")
    pids = cluster.get_pids()
    assert_stored_once(cluster.get_api().export_events(), events)

    for name in NODE_NAMES:
        free_disk(cluster, name)
    assert_recovers(cluster, events)
    assert cluster.get_pids() == pids


@pytest.mark.parametrize("should_restart", [False, True])
def test_expiry_needs_no_free_space_and_writes_resume(cluster, should_restart):
    # These free more than the reserve.
    for _ in range(2):
        cluster.get_api().save_events(make_aged_events(1500, 20 * DAY, random_byte_count=5 * 1024))
    # They form several parts, and a merge may start just before the last one commits.
    merge_insert_parts(cluster, lambda: make_aged_events(1, 20 * DAY))
    events = make_aged_events(100, DAY)
    cluster.get_api().save_events(events)
    cluster.run_command("verify")
    if should_restart:
        cluster.kill_processes(*NODE_NAMES)
    for name in NODE_NAMES:
        fill_disk(cluster, name)
        assert os.statvfs(cluster.get_data_directory(name)).f_bavail == 0
    if should_restart:
        cluster.start_processes(*NODE_NAMES)
    pids = cluster.get_pids()
    wait_for_full_nodes(cluster, NODE_NAMES)
    refused_events = make_aged_events(100, DAY)
    response = cluster.get_api().post_events(refused_events)
    assert response.parse_error(response.status_code)["retryable"]

    cluster.run_command("retention", "set", "10d", "--yes")
    cluster.get_api().save_events(refused_events)
    wait_for_full_nodes(cluster, [])
    cluster.wait_until_healthy()
    cluster.run_command("verify")
    assert sort_events(cluster.get_api().export_events()) == sort_events(events + refused_events)
    assert cluster.get_pids() == pids


def test_node_without_a_free_byte_frees_a_released_replica(cluster):
    events = save_bulk_events(cluster)
    new_node = add_node_beside(cluster, "node-0")
    fill_disk(cluster, "node-0")
    run_operation(cluster, "node", "replace", "node-0", new_node)
    wait_for_empty_directories(cluster, ["node-0"])
    assert_stored_once(cluster.get_api().export_events(), events)


def test_new_directory_on_a_full_disk_waits_for_space(cluster):
    events = []
    save_batch(cluster, events)
    cluster.kill_processes("node-2")
    for path in cluster.get_data_directory("node-2").iterdir():
        if path.name != "lost+found":
            run_tool("rm", "-r", path)
    fill_disk(cluster, "node-2")
    cluster.start_processes("node-2")
    wait_until(lambda: "waiting for space" in cluster.read_log("node-2"), "a warning in the log")
    pids = cluster.get_pids()

    free_disk(cluster, "node-2")
    assert_recovers(cluster, events)
    assert cluster.get_pids() == pids


def test_operation_never_fills_a_disk(cluster):
    events = save_bulk_events(cluster)
    new_node = add_node_beside(cluster, "node-0")
    run_operation(cluster, "node", "replace", "node-0", new_node)
    wait_for_empty_directories(cluster, ["node-0"])
    replacement = ("node", "replace", new_node, "node-0")

    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, *replacement)
        wait_for_replica_state(cluster, 1, "node-0", "seeding")
        fill_disk(cluster, "node-0", remaining_bytes=RESERVE_BYTES // 2)
        assert "disk" in wait_for_operation(cluster, operation_id, "failed")["error"]
    wait_for_empty_directories(cluster, ["node-0"])

    # Enough space to leave the full state, but not for the shard beside the reserve.
    free_disk(cluster, "node-0")
    wait_for_full_nodes(cluster, [])
    fill_disk(cluster, "node-0", remaining_bytes=RESERVE_BYTES + 3 * MIB)
    wait_until(
        lambda: cluster.run_command(*replacement, "--dry-run", expected_exit_code=None).returncode,
        "a report of the free space",
    )
    assert "would be full" in get_refusal(cluster, *replacement)
    assert "disk space" in get_refusal(cluster, "node", "drain", new_node)

    free_disk(cluster, "node-0")
    wait_until(
        lambda: (
            cluster.run_command(*replacement, "--wait", expected_exit_code=None).returncode == 0
        ),
        "a replacement onto the freed disk",
    )
    assert_settled(cluster)
    assert_stored_once(cluster.get_api().export_events(), events)


@pytest.mark.parametrize("should_restart_nodes", [False, True])
def test_recover_does_without_a_node_whose_disk_is_full(cluster, should_restart_nodes):
    events = make_batch(200)
    cluster.get_api().save_events(events[:100])
    cluster.wait_until_healthy()
    fill_disk(cluster, "node-2")
    cluster.get_api().save_events(events[100:])
    erase_etcd(cluster)
    if should_restart_nodes:
        cluster.run_command("local", "stop", *NODE_NAMES)
        fill_disk(cluster, "node-2")  # The node may have freed some space.
        cluster.start_processes(*NODE_NAMES)
    cluster.run_command("recover")
    assert_stored_once(cluster.get_api().export_events(), events)
    free_disk(cluster, "node-2")
    cluster.wait_until_healthy()


def test_recover_does_without_a_full_node_of_the_previous_release(unstarted_cluster):
    cluster = unstarted_cluster
    start_previous_release(cluster, "--shards", 1)
    events = make_batch(200)
    cluster.get_api().save_events(events[:100])
    cluster.wait_until_healthy()
    fill_disk(cluster, "node-2")
    wait_for_full_nodes(cluster, ["node-2"])
    cluster.get_api().save_events(events[100:])
    erase_etcd(cluster)
    assert "shard 1 on node-2" not in cluster.run_command("recover", "--allow-absent").stderr

    # A restore can end between two progress lines, but each one is logged.
    def has_restored(name):
        return '"restored the quarantine"' in cluster.read_log(name)

    wait_until(lambda: all(map(has_restored, NODE_NAMES[:2])), "the log lines of the restores")
    assert not has_restored("node-2")
    assert_stored_once(cluster.get_api().export_events(), events)
    free_disk(cluster, "node-2")
    cluster.wait_until_healthy()


def test_journal_records_edits_on_a_disk_without_a_free_block(cluster):
    """`recover` needs the outcome of the parts and merges that were in flight when it filled."""
    [path] = wait_until(
        lambda: list(cluster.get_data_directory("node-2").glob("manifests/*[0-9]")), "a journal"
    )
    expected_size = path.stat().st_size + 3 * 4096

    def has_grown():
        fill_disk(cluster, "node-2")  # The node may have freed some space.
        cluster.get_api().save_events(make_batch(1))
        assert "cannot write a manifest journal" not in cluster.read_log("node-2")
        return path.stat().st_size >= expected_size

    wait_until(has_grown, "three more blocks of edits", poll_interval_seconds=0)


def test_recover_notices_two_old_copies_beside_a_full_node(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, ["node-2"]) as cluster:
        cluster.bring_up("--shards", 1)
        roll_back_both_holders(cluster, tmp_path)
        fill_disk(cluster, "node-2")
        erase_etcd(cluster)
        cluster.start_processes(*NODE_NAMES)
        assert "old copies" in cluster.run_command("recover", expected_exit_code=1).stderr


def test_recover_waits_for_a_full_node_that_has_the_only_copy(cluster, tmp_path):
    cluster.get_api().save_events(make_batch(1))
    cluster.run_command("local", "stop", "node-0", "node-1")
    old_directory = tmp_path / "old"
    run_tool("cp", "--archive", cluster.get_data_directory("node-0"), old_directory)
    cluster.start_processes("node-0")
    wait_until(cluster.get_api().is_ready, "the readiness of node-0")
    events = make_batch(100)
    cluster.get_api().save_events(events)
    cluster.run_command("local", "stop", "node-0", "node-2")
    fill_disk(cluster, "node-2")
    run_tool("find", cluster.get_data_directory("node-0"), "-mindepth", 1, "-delete")
    run_tool("cp", "--archive", f"{old_directory}/.", cluster.get_data_directory("node-0"))
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    assert_recover_uses_node_2(cluster, 1 + len(events))


def assert_recover_uses_node_2(cluster, expected_event_count):
    assert f"Recovered {expected_event_count} events" in cluster.run_command("recover").stdout
    free_disk(cluster, "node-2")
    cluster.wait_until_healthy()
    assert cluster.get_api().count_events() == expected_event_count


def save_unjournaled_parts(cluster, copy_directory):
    """Stop the nodes, and return all events. node-1 and the journal of node-2 lack the later ones.

    node-0 and node-2 have those in two segment records and in a merged file.
    """
    holder_names = ["node-0", "node-2"]
    journal_directory = cluster.get_data_directory("node-2") / "manifests"
    first_events, _ = save_merged_part(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    disk_faults.copy_directory(journal_directory, copy_directory)
    cluster.start_processes(*holder_names)
    for name in holder_names:
        wait_until(cluster.get_api(name).is_ready, f"the readiness of {name}")
    events, _ = save_merged_part(cluster, holder_names)
    cluster.run_command("local", "stop", *holder_names)
    disk_faults.copy_directory(copy_directory, journal_directory)
    return first_events + events


def test_recover_completes_beside_a_full_holder_and_a_lagging_replica(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, ["node-2"]) as cluster:
        cluster.bring_up("--shards", 1)
        events = save_unjournaled_parts(cluster, tmp_path / "manifests")
        # After a change of the writer or merger, only node-2 may have the part of a failed commit.
        for name in ("segments", "parts"):
            disk_faults.copy_directory(
                cluster.get_data_directory("node-2") / name,
                cluster.get_data_directory("node-0") / name,
            )
        fill_disk(cluster, "node-2")
        erase_etcd(cluster)
        cluster.start_processes(*NODE_NAMES)
        cluster.run_command("recover")
        assert_stored_once(cluster.get_api().export_events(), events)
        free_disk(cluster, "node-2")
        assert_recovers(cluster, events)


def test_recover_waits_for_the_only_copy_of_an_unjournaled_part_on_a_full_node(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, ["node-2"]) as cluster:
        cluster.bring_up("--shards", 1)
        events, _ = save_merged_part(cluster)
        cluster.run_command("local", "stop", "node-0")
        disk_faults.copy_directory(cluster.get_data_directory("node-0"), tmp_path / "old")
        cluster.bring_up()
        events += save_unjournaled_parts(cluster, tmp_path / "manifests")
        disk_faults.copy_directory(tmp_path / "old", cluster.get_data_directory("node-0"))
        fill_disk(cluster, "node-2")
        # A running coordinator would also show that the other replicas lack the last insert.
        coordinator_names = list(cluster.list_processes("coordinator"))
        cluster.kill_processes(*coordinator_names)
        erase_etcd(cluster)
        cluster.start_processes(*coordinator_names, *NODE_NAMES)
        assert_recover_uses_node_2(cluster, len(events))


def test_merge_without_space_is_a_problem(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, NODE_NAMES, 300 * MIB) as cluster:
        (cluster.directory / "node.toml").write_text("merge_fan_in = 2\n")
        cluster.bring_up("--shards", 1)
        # An insert merge takes at most about 16 MiB, and two outputs of that size are merged.
        events = [make_event(f"S{n}", description=os.urandom(3000).hex()) for n in range(8000)]
        cluster.get_api().save_events(events)
        directories = [cluster.get_data_directory(name) for name in NODE_NAMES]

        def has_large_part_without_inputs():
            parts = cluster.list_parts(0)
            return max(part["bytes"] for part in parts) > 28 * MIB and all(
                {path.stem for path in disk_faults.list_part_files(directory)}
                <= {part["id"] for part in parts}
                for directory in directories
            )

        wait_until(has_large_part_without_inputs, "a large part")
        for name in NODE_NAMES:
            fill_disk(cluster, name, RESERVE_BYTES + 10 * MIB)
        # Each successor rewrites its half.
        run_operation(cluster, "shard", "split", 1)
        wait_for_problems(cluster, "merges_failing")
