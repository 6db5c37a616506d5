"""No release, `node forget` or `accept-loss` discards the last copy of an event."""

import os

import pytest

from harness.backups import export_lines
from harness.disk_faults import (
    compute_digest,
    copy_directory,
    flip_bit,
    list_part_files,
    list_segment_files,
)
from harness.etcd import erase_etcd
from harness.etcd_health import wait_until_etcd_is_healthy
from harness.events import assert_stored_once
from harness.operations import (
    add_node_beside,
    forget_node,
    get_refusal,
    run_operation,
    save_bulk_events,
)
from harness.scenarios import wait_for_quarantine
from harness.single_shard import NODE_NAMES, save_merged_part
from harness.waiting import wait_until


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def wait_for_lost_part(cluster):
    def is_lost():
        arguments = ("accept-loss", "--shard=1", "--dry-run")
        return cluster.run_command(*arguments, expected_exit_code=None).returncode == 0

    wait_until(is_lost, "a part that every replica lacks")


def remove_part_files(cluster, node_names):
    """Stop the nodes, and remove their parts. The caller starts them again."""
    cluster.run_command("local", "stop", *node_names)
    for name in node_names:
        data_directory = cluster.get_data_directory(name)
        # The segments may still have the inputs of a merged part.
        for path in list_part_files(data_directory) + list_segment_files(data_directory):
            path.unlink()


def lose_parts(cluster, node_names):
    remove_part_files(cluster, node_names)
    cluster.start_processes(*node_names)
    wait_for_lost_part(cluster)


def replace_stopped_node(cluster):
    """Replace node-0 while it is down. Return the new replicas, and the digests of its parts."""
    new_name = add_node_beside(cluster, "node-0")
    cluster.run_command("local", "stop", "node-0")
    run_operation(cluster, "node", "replace", "node-0", new_name)
    paths = list_part_files(cluster.get_data_directory("node-0"))
    return ["node-1", "node-2", new_name], [compute_digest(path) for path in paths]


def test_released_node_keeps_the_last_copy_of_a_live_part(cluster):
    events, _ = save_merged_part(cluster)
    replica_names, digests = replace_stopped_node(cluster)
    lose_parts(cluster, replica_names)

    cluster.start_processes("node-0")
    wait_for_quarantine(cluster, "node-0", digests)
    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert (report["salvaged_events"], report["lost_events"]) == (len(events), 0)
    assert_stored_once(cluster.get_api().export_events(), events)


def test_forget_keeps_a_node_that_may_have_lost_events(cluster):
    events, _ = save_merged_part(cluster)
    replica_names, digests = replace_stopped_node(cluster)
    lose_parts(cluster, replica_names)
    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes", expected_exit_code=1)
    assert report["salvaged_events"] == 0
    assert [failure.split(":")[0] for failure in report["failures"]] == ["node-0"]
    assert "accepted loss" in get_refusal(cluster, "node", "forget", "node-0")
    cluster.run_command("node", "forget", "node-0", "--allow-data-loss", "--dry-run")

    cluster.start_processes("node-0")
    wait_for_quarantine(cluster, "node-0", digests)
    wait_until(
        lambda: "quarantine restore" in get_refusal(cluster, "node", "forget", "node-0"),
        "a refusal by the node",
    )
    # A repetition collects the copies that have returned.
    assert cluster.run_json_command("accept-loss", "--shard=1")["salvaged_events"] == len(events)
    forget_node(cluster, "node-0")
    assert_stored_once(cluster.get_api("node-1").export_events(), events)


def test_forget_keeps_an_absent_node_after_a_recovery(cluster):
    save_merged_part(cluster)
    replace_stopped_node(cluster)
    erase_etcd(cluster)
    wait_until_etcd_is_healthy(cluster)
    wait_until(
        lambda: cluster.get_status()["freeze_reason"],
        "a frozen log",
    )
    cluster.run_command("recover")

    assert "`waybill recover` may have left" in get_refusal(cluster, "node", "forget", "node-0")
    run_operation(cluster, "node", "forget", "node-0", "--allow-data-loss")


def test_forgotten_node_has_deleted_its_parts(cluster):
    events, _ = save_merged_part(cluster)
    # A part stores text verbatim unless it ends with digits.
    cluster.get_api().save_events([events[0] | {"description": "<marker>"}])
    new_name = add_node_beside(cluster, "node-0")
    run_operation(cluster, "node", "replace", "node-0", new_name)
    forget_node(cluster, "node-0")
    wait_until(lambda: "node-0" not in cluster.get_pids(), "the exit of node-0")
    data_directory = cluster.get_data_directory("node-0")
    assert list_part_files(data_directory) == []
    assert not any(b"<marker>" in path.read_bytes() for path in list_segment_files(data_directory))


def test_accept_loss_salvages_many_entries_and_a_partial_file(cluster):
    save_bulk_events(cluster)
    all_lines = export_lines(cluster)
    data_directory = cluster.get_data_directory("node-0")
    [path] = wait_until(lambda: list_part_files(data_directory), "a merged part")
    contents = path.read_bytes()
    remove_part_files(cluster, NODE_NAMES)
    # All but the footer, as an interrupted transfer leaves it.
    (data_directory / "staging" / f"{path.name}.partial").write_bytes(contents[:-1])
    # More entries than a node remembers jobs. None has a readable block.
    for index in range(40):
        (data_directory / "quarantine" / f"{path.stem}-{index:016x}.data").write_bytes(b"damaged")
    cluster.start_processes(*NODE_NAMES)
    wait_for_lost_part(cluster)

    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert (report["salvaged_events"], report["lost_events"]) == (len(all_lines), 0)
    assert export_lines(cluster) == all_lines


def test_rows_of_an_earlier_loss_do_not_count_as_salvaged(cluster):
    earlier_events, [path, _, _] = save_merged_part(cluster)
    contents = path.read_bytes()
    lose_parts(cluster, NODE_NAMES)
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    (path.parents[1] / "quarantine" / f"{path.stem}-{0:016x}.data").write_bytes(contents)
    events, _ = save_merged_part(cluster)
    lose_parts(cluster, NODE_NAMES)

    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert (report["salvaged_events"], report["lost_events"]) == (0, len(events))
    assert report["other_salvaged_events"] == len(earlier_events)
    assert_stored_once(cluster.get_api().export_events(), earlier_events)


def test_uncommitted_rows_do_not_count_as_salvaged(cluster, tmp_path):
    events, _ = save_merged_part(cluster)
    cluster.run_command("local", "down")
    copy_directory(cluster.directory, tmp_path / "copy")
    # The return to the copy makes this a part of the cluster that has never committed.
    cluster.bring_up()
    uncommitted_bytes = save_merged_part(cluster)[1][0].read_bytes()
    cluster.run_command("local", "down")
    copy_directory(tmp_path / "copy", cluster.directory)
    cluster.bring_up()
    quarantine_directory = cluster.get_data_directory("node-0") / "quarantine"
    (quarantine_directory / "unknown.data").write_bytes(uncommitted_bytes)
    lose_parts(cluster, NODE_NAMES)

    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert report["unconfirmed_events"] == report["salvaged_events"] > 0
    assert report["lost_events"] == len(events)


def test_segment_without_attributes_fails_the_start(cluster):
    """It may have the only copy of acknowledged events while no other replica runs."""
    cluster.run_command("local", "stop", *NODE_NAMES)
    path = cluster.get_data_directory("node-0") / "segments" / f"{1:016x}.segment"
    os.symlink(path, path)
    cluster.start_processes("node-0")
    wait_until(lambda: "node-0" not in cluster.get_pids(), "the exit of node-0")
    assert path.name in cluster.read_log("node-0").splitlines()[-1]


def damage_copies(cluster, paths, block_indexes):
    """Flip a bit in each copy, at that many eighths of its size."""
    cluster.run_command("local", "stop", *NODE_NAMES)
    for index, name, path in zip(block_indexes, NODE_NAMES, paths, strict=True):
        flip_bit(path, path.stat().st_size * index // 8)
        for segment_path in list_segment_files(cluster.get_data_directory(name)):
            segment_path.unlink()
    cluster.start_processes(*NODE_NAMES)
    for name in NODE_NAMES:
        wait_until(cluster.get_api(name).is_ready, name)


def test_copies_that_are_damaged_in_different_blocks_heal_without_a_command(cluster):
    events, paths = save_merged_part(cluster, event_count=5000)
    contents = paths[0].read_bytes()
    damage_copies(cluster, paths, [1, 2, 3])
    cluster.run_command("verify", expected_exit_code=None)
    wait_until(
        lambda: all(path.exists() and path.read_bytes() == contents for path in paths), "healing"
    )
    assert_stored_once(cluster.get_api().export_events(), events)


def test_copies_that_are_damaged_in_different_blocks_complete_each_other(cluster):
    events, paths = save_merged_part(cluster, event_count=5000)
    contents = paths[0].read_bytes()

    def damage_and_verify():
        damage_copies(cluster, paths, [1, 1, 3])  # Most copies have the same wrong bit.
        exit_code = cluster.run_command("verify", expected_exit_code=None).returncode
        if exit_code == 0:  # A transfer can combine the intact ranges of its donors.
            assert [path.read_bytes() for path in paths] == [contents] * len(paths)
        return exit_code

    assert wait_until(damage_and_verify, "a part that does not heal") == 1
    wait_for_lost_part(cluster)

    assert cluster.run_json_command("accept-loss", "--shard=1", "--yes")["lost_events"] == 0
    assert_stored_once(cluster.get_api().export_events(), events)


@pytest.mark.parametrize("name_prefix", ["", "0123456789abcdef-"], ids=["part name", "backup name"])
def test_slow_copy_of_a_lost_part_heals_the_shard(cluster, name_prefix):
    events, paths = save_merged_part(cluster)
    contents = paths[0].read_bytes()
    lose_parts(cluster, NODE_NAMES)

    with paths[0].with_name(name_prefix + paths[0].name).open("wb", buffering=0) as file:
        file.write(contents[:1000])
        refusal = cluster.run_command("accept-loss", "--shard=1", "--yes", expected_exit_code=1)
        assert "still being written" in refusal.stderr
        file.write(contents[1000:])
    wait_until(lambda: paths[1].exists() and paths[2].exists(), "a new copy on the other replicas")
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events)


def test_file_without_attributes_does_not_prevent_a_start(cluster):
    """A symbolic link to itself fails stat and open, as a damaged inode does."""
    events, paths = save_merged_part(cluster)
    cluster.run_command("local", "stop", "node-0")
    paths[0].unlink()
    for path in (paths[0], paths[0].parents[1] / "staging" / paths[0].name):
        os.symlink(path, path)
    cluster.start_processes("node-0")
    wait_until(cluster.get_api().is_ready, "node-0")
    assert_stored_once(cluster.get_api().export_events(), events)


def test_file_that_the_node_cannot_open_is_reported(cluster):
    _, paths = save_merged_part(cluster)
    lose_parts(cluster, NODE_NAMES)
    os.symlink(paths[0], paths[0])  # Permissions would not stop a node that runs as root.

    refusal = cluster.run_command("accept-loss", "--shard=1", "--yes", expected_exit_code=1)
    assert f"cannot open {paths[0]}" in refusal.stderr
    assert f"cannot open {paths[0]}" in cluster.run_command("verify", expected_exit_code=1).stdout

    paths[0].unlink()
    entry_path = paths[0].parents[1] / "quarantine" / f"{paths[0].stem}-{0:016x}.data"
    os.symlink(entry_path, entry_path)
    refusal = cluster.run_command("accept-loss", "--shard=1", "--yes", expected_exit_code=1)
    assert f"cannot use yet (cannot open {entry_path}" in refusal.stderr
