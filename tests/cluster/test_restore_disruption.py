"""Restores that attach parts, beside writes and after a crash."""

import pytest

from harness.cluster import reserve_cluster
from harness.disk_faults import read_quarantine_digests
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.load import run_load
from harness.operations import (
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.single_shard import NODE_NAMES
from harness.waiting import wait_until

pytestmark = pytest.mark.soak

PART_COUNT = 7  # Below the fan-in of a merge.
ATTACHED_LEVEL = 2


def create_backup(tmp_path):
    """Return the directory of a backup whose parts all have the same day."""
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        for _ in range(PART_COUNT):
            save_bulk_events(source)
            wait_until(lambda: all(part["level"] for part in source.list_parts(0)), "a merge")
        run_operation(source, "backup", tmp_path / "backups")
    return tmp_path / "backups"


def test_restore_beside_writes_quarantines_nothing(new_cluster, tmp_path):
    directory = create_backup(tmp_path)
    new_cluster.bring_up("--shards", 1)
    with run_load([new_cluster.get_api().url], tmp_path) as load:
        load.wait_for_acknowledgements()
        run_operation(new_cluster, "restore", directory)
        load.wait_for_acknowledgements()
    for name in NODE_NAMES:
        assert not read_quarantine_digests(new_cluster.get_data_directory(name))


def run_interrupted_restore(cluster, directory):
    """Return the lowest level of the first shard's parts afterwards."""
    node_names = list(cluster.list_processes("node"))
    with limit_transfers(cluster, "8MiB/s"):
        operation_id = submit_operation(cluster, "restore", directory)
        wait_until(lambda: cluster.list_parts(0), "an attached part")
        cluster.kill_processes(*node_names)
        cluster.start_processes(*node_names)
        cluster.wait_until_healthy()
    wait_for_operation(cluster, operation_id)
    return min(part["level"] for part in cluster.list_parts(0))


def test_resumed_restore_attaches_the_rest_of_the_day(new_cluster, tmp_path):
    directory = create_backup(tmp_path)
    new_cluster.bring_up("--shards", 1)
    assert run_interrupted_restore(new_cluster, directory) >= ATTACHED_LEVEL


@mark_known_issue("a resumed restore recognizes a part by its digest, which a rewrite changes")
def test_resumed_restore_attaches_beside_a_rewritten_part(new_cluster, tmp_path):
    directory = create_backup(tmp_path)
    new_cluster.bring_up("--shards", 2)
    min_level = run_interrupted_restore(new_cluster, directory)
    with expect_known_issue():
        assert min_level >= ATTACHED_LEVEL
