"""Nodes whose data directories are small ext4 file systems."""

import contextlib
import errno
import os

from harness.cluster import reserve_cluster
from harness.power_loss import mount_file_system
from harness.units import MIB
from harness.waiting import wait_until

DISK_BYTES = 100 * MIB
RESERVE_BYTES = 16 * MIB


@contextlib.contextmanager
def reserve_cluster_with_small_disks(tmp_path, node_names, disk_bytes=DISK_BYTES):
    """The data directory of each of node_names is a file system of disk_bytes."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(reserve_cluster(tmp_path / "cluster"))
        for name in node_names:
            stack.enter_context(mount_file_system(cluster.directory / name / "data", disk_bytes))
        stack.callback(lambda: cluster.exists() and cluster.run_command("local", "down"))
        yield cluster


def get_filler_path(cluster, name):
    """A new data directory may contain nothing but lost+found."""
    return cluster.get_data_directory(name) / "lost+found" / "filler"


def fill_disk(cluster, name, remaining_bytes=0):
    path = get_filler_path(cluster, name)
    with path.open("ab") as filler:
        for chunk_bytes in (MIB, 4096):
            try:
                while os.statvfs(path).f_bavail * 4096 > remaining_bytes or remaining_bytes == 0:
                    os.posix_fallocate(filler.fileno(), path.stat().st_size, chunk_bytes)
            except OSError as error:
                assert error.errno == errno.ENOSPC
        os.fsync(filler.fileno())


def free_disk(cluster, name):
    get_filler_path(cluster, name).unlink()


def wait_for_full_nodes(cluster, expected_names):
    def list_full_nodes():
        return [node["name"] for node in cluster.get_status()["nodes"] if node["disk_full"]]

    wait_until(lambda: list_full_nodes() == expected_names, f"full disks on {expected_names}")
