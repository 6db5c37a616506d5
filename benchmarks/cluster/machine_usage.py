"""Samples the whole machine, so that a slow second can be attributed to the cluster or the host."""

import dataclasses
import itertools
import os
import time
from pathlib import Path

from resource_usage import CLOCK_TICKS_PER_SECOND

SECTOR_BYTES = 512


@dataclasses.dataclass(frozen=True)
class Counters:
    time_seconds: float
    steal_seconds: float
    write_count: int
    written_bytes: int
    write_wait_ms: int


class MachineSampler:
    """Covers the disk of directory, which must be on a block device."""

    def __init__(self, directory: Path) -> None:
        device = directory.stat().st_dev
        self.disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self.samples: list[Counters] = []
        self.take_sample()

    def take_sample(self) -> None:
        steal_ticks = int(Path("/proc/stat").read_text().split(maxsplit=9)[8])
        write_count, _, sector_count, wait_ms = map(int, self.disk_path.read_text().split()[4:8])
        self.samples.append(
            Counters(
                time.monotonic(),
                steal_ticks / CLOCK_TICKS_PER_SECOND,
                write_count,
                sector_count * SECTOR_BYTES,
                wait_ms,
            )
        )

    def list_intervals(self) -> list[dict[str, float]]:
        """A write wait that rises while the written bytes fall is a stall of the disk itself."""
        intervals = []
        for start, end in itertools.pairwise(self.samples):
            seconds = end.time_seconds - start.time_seconds
            write_count = max(1, end.write_count - start.write_count)
            values = {
                "second": end.time_seconds - self.samples[0].time_seconds,
                "stolen_cores": (end.steal_seconds - start.steal_seconds) / seconds,
                "written_mb_per_second": (end.written_bytes - start.written_bytes) / seconds / 1e6,
                "mean_write_wait_ms": (end.write_wait_ms - start.write_wait_ms) / write_count,
            }
            intervals.append({name: round(value, 1) for name, value in values.items()})
        return intervals
