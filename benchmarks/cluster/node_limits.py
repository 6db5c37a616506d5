"""Limits the memory and the read IOPS of local nodes. It needs root and cgroup v1."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster

CGROUP_ROOT = Path("/sys/fs/cgroup")
UNLIMITED_IOPS = 10_000_000


def find_own_group(controller: str) -> Path:
    [name] = re.findall(rf":{controller}:/(.*)", Path("/proc/self/cgroup").read_text())
    return CGROUP_ROOT / controller / str(name)


class NodeLimits:
    """The groups of one node, below those of this process. The memory includes the page cache."""

    def __init__(self, cluster: Cluster, node_name: str) -> None:
        self.cluster = cluster
        self.node_name = node_name
        device_id = cluster.directory.stat().st_dev
        self.device = f"{os.major(device_id)}:{os.minor(device_id)}"
        group_name = f"waybill-{os.getpid()}-{node_name}"
        self.memory_group = find_own_group("memory") / group_name
        self.disk_group = find_own_group("blkio") / group_name

    def restart_node(self) -> None:
        """A node reads its memory limit at its start, and inherits the groups of its launcher."""
        self.cluster.run_command("local", "stop", self.node_name)
        groups = (self.memory_group, self.disk_group)
        try:
            for group in groups:
                (group / "cgroup.procs").write_text(str(os.getpid()))
            self.cluster.start_processes(self.node_name)
        finally:
            for group in groups:
                (group.parent / "cgroup.procs").write_text(str(os.getpid()))

    def set_iops(self, iops: int) -> None:
        (self.disk_group / "blkio.throttle.read_iops_device").write_text(f"{self.device} {iops}")

    def read_disk_total(self, counter_name: str = "io_serviced") -> int:
        text = (self.disk_group / f"blkio.throttle.{counter_name}").read_text()
        return sum(map(int, re.findall(r" Read (\d+)", text)))

    def read_memory_bytes(self, counter_name: str) -> int:
        text = (self.memory_group / "memory.stat").read_text()
        return int(re.findall(rf"^{counter_name} (\d+)", text, re.MULTILINE)[0])


@contextlib.contextmanager
def limit_node(cluster: Cluster, node_name: str, memory_bytes: int) -> Iterator[NodeLimits]:
    """Restart the node within memory_bytes, with unlimited IOPS. On exit, it has no limits."""
    limits = NodeLimits(cluster, node_name)

    def remove_group(group: Path) -> None:
        for pid in (group / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (group.parent / "cgroup.procs").write_text(pid)
        group.rmdir()

    with contextlib.ExitStack() as stack:
        for group in (limits.memory_group, limits.disk_group):
            group.mkdir()
            stack.callback(remove_group, group)
        (limits.memory_group / "memory.limit_in_bytes").write_text(str(memory_bytes))
        limits.set_iops(UNLIMITED_IOPS)
        stack.callback(limits.set_iops, UNLIMITED_IOPS)
        limits.restart_node()
        yield limits
