"""Open bugs of restores that attach parts. See docs/known-issues.md."""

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


@mark_known_issue("an attach replaces the head, so the parts in flight lose their commit")
def test_restore_beside_writes_quarantines_nothing(new_cluster, tmp_path):
    directory = create_backup(tmp_path)
    new_cluster.bring_up("--shards", 1)
    with run_load([new_cluster.get_api().url], tmp_path) as load:
        load.wait_for_acknowledgements()
        run_operation(new_cluster, "restore", directory)
        load.wait_for_acknowledgements()
    with expect_known_issue():
        for name in NODE_NAMES:
            assert not read_quarantine_digests(new_cluster.get_data_directory(name))


@mark_known_issue("a resumed restore takes its predecessor's parts for another source's")
def test_resumed_restore_attaches_the_rest_of_the_day(new_cluster, tmp_path):
    cluster, directory = new_cluster, create_backup(tmp_path)
    cluster.bring_up("--shards", 1)
    with limit_transfers(cluster, "8MiB/s"):
        operation_id = submit_operation(cluster, "restore", directory)
        wait_until(lambda: cluster.list_parts(0), "an attached part")
        cluster.kill_processes(*NODE_NAMES)
        cluster.start_processes(*NODE_NAMES)
        cluster.wait_until_healthy()
    wait_for_operation(cluster, operation_id)
    with expect_known_issue():
        assert min(part["level"] for part in cluster.list_parts(0)) >= ATTACHED_LEVEL
