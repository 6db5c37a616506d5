"""Rollbacks of a whole cluster to a copy of its directory."""

from harness.disk_faults import copy_directory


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
