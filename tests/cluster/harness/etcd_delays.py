"""Finds the processes of the etcd members, and slows their disks."""

import contextlib
import re
from pathlib import Path

from harness.slow_processes import delay_syncs
from harness.waiting import wait_until


def read_process_file(pid, name):
    with contextlib.suppress(OSError):  # The process has exited.
        return Path(f"/proc/{pid}/{name}").read_text()
    return ""


def get_parent_pid(pid):
    [text] = re.findall(r"PPid:\s(\d+)", read_process_file(pid, "status"))
    return int(text)


def list_member_pids(cluster):
    return [member["pid"] for member in cluster.list_processes("etcd").values()]


@contextlib.contextmanager
def delay_etcd_syncs(cluster, delay_us):
    """Delay the syncs of each etcd, and of those that its launcher starts later."""
    pids = list_member_pids(cluster)
    for pid in list(pids):
        parent_pid = get_parent_pid(pid)
        if str(cluster.directory) in read_process_file(parent_pid, "cmdline"):
            pids.append(parent_pid)
    with delay_syncs(pids, delay_us):
        wait_until(
            lambda: all("TracerPid:\t0" not in read_process_file(pid, "status") for pid in pids),
            "the attachment of strace",
        )
        yield
