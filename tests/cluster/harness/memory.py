"""The memory use of a process."""

import re
from pathlib import Path


def read_memory_mib(pid: int, field_name: str) -> float:
    """Return a field of /proc/PID/status, such as VmHWM, or 0 for a zombie, which has none."""
    status = Path(f"/proc/{pid}/status").read_text()
    match = re.search(rf"^{field_name}:\s*(\d+) kB", status, re.MULTILINE)
    return int(match[1]) / 1024 if match else 0
