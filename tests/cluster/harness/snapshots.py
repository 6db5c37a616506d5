"""Rollbacks of a whole cluster to a copy of its directory."""

import shutil

from harness.backups import list_stored_parts
from harness.disk_faults import copy_directory
from harness.events import make_event
from harness.operations import run_operation


def recover_cluster(cluster):
    cluster.run_command("recover", "--force")
    cluster.wait_until_healthy()


def save_snapshot(cluster, tmp_path):
    cluster.run_command("local", "down")
    copy_directory(cluster.directory, tmp_path / "snapshot")
    cluster.bring_up()


def restore_snapshot(cluster, tmp_path, should_recover=True):
    cluster.run_command("local", "down")
    copy_directory(tmp_path / "snapshot", cluster.directory)
    cluster.bring_up()
    if should_recover:
        recover_cluster(cluster)


def quarantine_parts(cluster, paths):
    for path in paths:
        shutil.copy(path, cluster.get_data_directory("node-0") / f"quarantine/{path.stem}.data")


def quarantine_tie_of_large_group(cluster, tmp_path):
    """Store 40 MB of ties, and quarantine one more. Return the event count including that one."""
    for batch_index in range(10):
        statuses = [f"step-{batch_index}-{index}" for index in range(1000)]
        cluster.get_api().save_events(
            [make_event("ties", status=status, description="x" * 4000) for status in statuses]
        )
    save_snapshot(cluster, tmp_path)
    run_operation(cluster, "backup", tmp_path / "backups")
    old_paths = set(list_stored_parts(tmp_path / "backups").values())
    cluster.get_api().save_events([make_event("ties", status="last")])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path)
    quarantine_parts(cluster, set(list_stored_parts(tmp_path / "backups").values()) - old_paths)
    return 10_001
