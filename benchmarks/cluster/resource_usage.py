"""Samples the CPU time and memory of a local cluster's processes from /proc."""

import collections
import contextlib
import os
import re
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.memory import read_memory_mib
from harness.units import MIB

CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
WRITTEN_BYTES_PATTERN = re.compile(r"^write_bytes: (\d+)", re.MULTILINE)


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = fields[11:13]
    return (int(user_ticks) + int(system_ticks)) / CLOCK_TICKS_PER_SECOND


def read_peak_rss_mib(pid: int) -> float:
    return read_memory_mib(pid, "VmHWM")


def read_written_bytes(pid: int) -> int:
    [byte_count] = WRITTEN_BYTES_PATTERN.findall(Path(f"/proc/{pid}/io").read_text())
    return int(byte_count)


def evict_file_pages(data_directory: Path) -> None:
    """Drop the clean pages of a node's files from the page cache."""
    for path in data_directory.rglob("*"):
        # A running node may have removed the file.
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class ResourceSampler:
    """A process that exits is charged up to its last sample, and a new one from its start."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.cpu_seconds_by_pid: dict[int, float] = {}
        self.cpu_seconds_by_role: dict[str, float] = collections.defaultdict(float)
        self.peak_rss_mib_by_role: dict[str, float] = collections.defaultdict(float)
        self.peak_etcd_database_mib = 0.0
        self.written_bytes_by_pid: dict[int, int] = {}
        self.take_sample()
        self.cpu_seconds_by_role.clear()
        self.initial_written_bytes = sum(self.written_bytes_by_pid.values())
        self.first_sample_time: float = self.last_sample_time

    def take_sample(self) -> None:
        for process in self.cluster.list_processes().values():
            if process["pid"] is None:
                continue
            try:
                self.sample_process(process["pid"], process["role"], Path(process["data_dir"]))
            except (FileNotFoundError, ProcessLookupError):
                continue  # It exited after it was listed, or has not created its files yet.
        self.last_sample_time = time.monotonic()

    def sample_process(self, pid: int, role: str, data_directory: Path) -> None:
        cpu_seconds = read_cpu_seconds(pid)
        self.cpu_seconds_by_role[role] += cpu_seconds - self.cpu_seconds_by_pid.get(pid, 0)
        self.cpu_seconds_by_pid[pid] = cpu_seconds
        self.written_bytes_by_pid[pid] = read_written_bytes(pid)
        self.peak_rss_mib_by_role[role] = max(
            self.peak_rss_mib_by_role[role], read_peak_rss_mib(pid)
        )
        if role == "etcd":
            database_mib = (data_directory / "member/snap/db").stat().st_size / MIB
            self.peak_etcd_database_mib = max(self.peak_etcd_database_mib, database_mib)

    def get_summary(self) -> dict[str, object]:
        elapsed_seconds = self.last_sample_time - self.first_sample_time
        cores = {role: cpu / elapsed_seconds for role, cpu in self.cpu_seconds_by_role.items()}
        cores["total"] = sum(cores.values())
        written_bytes = sum(self.written_bytes_by_pid.values()) - self.initial_written_bytes
        return {
            "cores": {role: round(value, 2) for role, value in cores.items()},
            "peak_rss_mib": {role: round(rss) for role, rss in self.peak_rss_mib_by_role.items()},
            "written_mb_per_second": round(written_bytes / elapsed_seconds / 1e6, 1),
            "etcd_database_mib": round(self.peak_etcd_database_mib, 1),
        }
