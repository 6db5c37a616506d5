"""Upgraded processes make the checks that an older release omits, or refuse the work."""

import datetime

import pytest

from harness.backups import get_failure, list_backup_names, list_stored_parts
from harness.clocks import WRONG_CLOCK_PATH
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH, run_waybill
from harness.disk_faults import flip_bit, list_segment_files
from harness.events import make_batch
from harness.operations import (
    add_node_beside,
    forget_node,
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.releases import get_release_binary
from harness.retention import get_current_time, get_cutoff, make_aged_events
from harness.single_shard import NODE_NAMES, list_entries, save_merged_part
from harness.upgrades import restart_processes, start_release_1_cluster, start_release_cluster
from harness.waiting import wait_until


def upgrade_at_once(cluster, *names):
    cluster.run_command("local", "stop", *names)
    cluster.run_command("local", "start", *names, "--binary", BINARY_PATH)
    cluster.wait_until_healthy()


def flip_stored_bits(directory):
    """A second call repairs the files."""
    for path in list_stored_parts(directory).values():
        flip_bit(path, path.stat().st_size // 2)


@pytest.fixture
def directory(new_cluster, tmp_path):
    """Has a backup of new_cluster, which runs release 1."""
    start_release_1_cluster(new_cluster, "--shards", 1)
    save_merged_part(new_cluster)
    run_operation(new_cluster, "backup", tmp_path / "backups")
    return tmp_path / "backups"


def test_backup_fails_if_no_node_can_verify_what_release_1_has_reused(new_cluster, directory):
    restart_processes(new_cluster, BINARY_PATH, *new_cluster.list_processes("coordinator"))
    flip_stored_bits(directory)
    assert "no upgraded node" in get_failure(new_cluster, "backup", directory)
    assert len(list(directory.glob("backups/*"))) == 1
    flip_stored_bits(directory)
    assert len(list_backup_names(directory)) == 1
    run_waybill("backup", "verify", directory)


def test_backup_fails_if_release_1_has_reused_a_file_of_an_aborted_backup(new_cluster, directory):
    for path in [*directory.glob("backups/*"), *directory.glob("manifests/*")]:
        path.unlink()  # Only the parts remain, as after an abort.
    restart_processes(new_cluster, BINARY_PATH, *new_cluster.list_processes("coordinator"))
    flip_stored_bits(directory)
    assert "no upgraded node" in get_failure(new_cluster, "backup", directory)
    run_operation(new_cluster, "backup", directory.with_name("empty"))


def test_upgraded_node_verifies_the_files_that_release_1_has_reused(new_cluster, directory):
    """Under release 1 coordinators, which commit on the first node and copy on the last replica."""
    upgrade_at_once(new_cluster, "node-0")
    flip_stored_bits(directory)
    assert "is damaged" in get_failure(new_cluster, "backup", directory)
    flip_stored_bits(directory)
    run_operation(new_cluster, "backup", directory)
    run_waybill("backup", "verify", directory)


def test_upgraded_node_verifies_the_files_of_a_release_1_shard(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_release_1_cluster(cluster, "--shards", 2)
    save_bulk_events(cluster)
    [name, *_] = set(cluster.list_replica_nodes(0)) - set(cluster.list_replica_nodes(1))
    restart_processes(cluster, BINARY_PATH, *cluster.list_processes("coordinator"), name)
    cluster.wait_until_healthy()
    for _ in range(2):
        run_operation(cluster, "backup", directory)
    flip_stored_bits(directory)
    assert "is damaged" in get_failure(cluster, "backup", directory)


@pytest.mark.parametrize(
    ("later_duration", "has_fast_coordinators"),
    [(None, False), ("off", False), ("30d", False), (None, True), ("off", True)],
)
def test_backup_fails_if_an_older_coordinator_has_expired_events(
    new_cluster, tmp_path, later_duration, has_fast_coordinators
):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_release_cluster(cluster, 2, "--shards", 1)
    if has_fast_coordinators:
        names = cluster.list_processes("coordinator")
        cluster.kill_processes(*names)
        arguments = ("local", "start", *names, "--binary", get_release_binary(2))
        cluster.run_command(*arguments, environment={"LD_PRELOAD": WRONG_CLOCK_PATH})
    upgrade_at_once(cluster, *NODE_NAMES)
    events = make_aged_events(200, datetime.timedelta(seconds=1), 10_000)
    for half in (events[::2], events[1::2]):
        cluster.get_api().save_events(half)
    wait_until(lambda: all(part["level"] > 0 for part in cluster.list_parts(0)), "the merge")
    cluster.run_command("retention", "set", "30min", "--yes")
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "backup", directory)
        expiry_time = get_current_time() - datetime.timedelta(minutes=30)
        wait_until(lambda: get_cutoff(cluster) > expiry_time, "a later cutoff")
        if later_duration:
            cluster.run_command("retention", "set", later_duration)
        # The next attempt takes a manifest with that cutoff.
        cluster.kill_processes(*NODE_NAMES)
        cluster.run_command("local", "start", *NODE_NAMES, "--binary", BINARY_PATH)
    error = wait_for_operation(cluster, operation_id, "failed")["error"]
    assert "upgrade the coordinators" in error
    assert list_backup_names(directory) == []
    if later_duration:
        run_operation(cluster, "backup", directory)


def test_older_node_cannot_forget_a_node(new_cluster):
    cluster = new_cluster
    start_release_cluster(cluster, 2, "--shards", 1)
    spare_name = add_node_beside(cluster, "node-0")
    cluster.run_command("local", "stop", spare_name)
    api = cluster.get_api("node-0")
    result = run_waybill("node", "forget", spare_name, "--endpoint", api.url, expected_exit_code=1)
    assert "older release" in result.stderr

    restart_processes(cluster, BINARY_PATH, *cluster.list_processes("coordinator"))
    request = {"kind": "forget_node", "node": spare_name}
    assert "older release" in api.run_query("/v1/operations", request).parse_error(400)["message"]
    restart_processes(cluster, BINARY_PATH, *NODE_NAMES)
    forget_node(cluster, spare_name)


@pytest.mark.parametrize("release", [1, 2])
def test_purge_keeps_the_only_copy_on_an_older_node(new_cluster, tmp_path, release):
    """The entries are segments with a damaged file header, whose rows neither release looks up."""
    cluster = new_cluster
    with reserve_cluster(tmp_path / "source") as source:
        start_release_cluster(source, release, "--shards", 1)
        source.kill_processes("node-2")
        source.get_api().save_events(make_batch(10))
        source.kill_processes("node-0")
        segments = [p.read_bytes() for p in list_segment_files(source.get_data_directory("node-0"))]
    start_release_cluster(cluster, release, "--shards", 1)
    upgrade_at_once(cluster, "node-1")
    for index, contents in enumerate(segments):
        path = cluster.get_data_directory("node-0") / "parts" / f"segment-{index}"
        path.write_bytes(b"\0" + contents[1:])
    cluster.run_command("verify", expected_exit_code=None)
    wait_until(lambda: len(list_entries(cluster)) == len(segments), "the quarantine entries")
    entries = list_entries(cluster)
    assert entries

    request = {"node": "node-0", "all": True}
    response = cluster.get_api("node-1").run_query("/v1/quarantine/purge", request)
    assert list_entries(cluster) == entries
    assert "older release" in response.parse_error(400)["message"]
    for name in ("node-0", "node-1"):
        arguments = ("quarantine", "purge", "--all", "--endpoint", cluster.get_api(name).url)
        assert "older release" in run_waybill(*arguments, expected_exit_code=1).stderr
    assert list_entries(cluster) == entries
    run_waybill(*arguments, "--allow-data-loss")
    assert list_entries(cluster) == []
