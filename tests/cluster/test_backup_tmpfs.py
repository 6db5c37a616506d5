"""A backup to a tmpfs, whose files count as the memory of the node that writes them."""

import contextlib
import os
import re
import tempfile
from pathlib import Path

import pytest

from harness.backups import get_failure
from harness.events import make_batch
from harness.single_shard import NODE_NAMES
from harness.units import MIB

MEMORY_LIMIT_BYTES = 300 * MIB
CGROUP_ROOT = Path("/sys/fs/cgroup/memory")


@contextlib.contextmanager
def limit_memory(cluster, node_name):
    """Restart the node in a cgroup below that of this process."""
    [own_name] = re.findall(":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    group = CGROUP_ROOT / own_name / f"waybill-{os.getpid()}-{node_name}"
    cluster.run_command("local", "stop", node_name)
    group.mkdir()
    try:
        (group / "memory.limit_in_bytes").write_text(str(MEMORY_LIMIT_BYTES))
        (group / "cgroup.procs").write_text(str(os.getpid()))
        cluster.start_processes(node_name)
        (group.parent / "cgroup.procs").write_text(str(os.getpid()))
        cluster.wait_until_healthy()
        yield
    finally:
        for pid in (group / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (group.parent / "cgroup.procs").write_text(pid)
        group.rmdir()


@pytest.mark.soak
@pytest.mark.skipif(not os.access(CGROUP_ROOT, os.W_OK), reason="needs root and cgroup v1")
def test_backup_to_a_tmpfs_fails_before_it_exhausts_the_memory(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    for _ in range(100):  # 400 MB after compression.
        events = [make_batch(1, description=os.urandom(40_000).hex())[0] for _ in range(100)]
        cluster.get_api().save_events(events)
    with contextlib.ExitStack() as stack:
        for name in NODE_NAMES:
            stack.enter_context(limit_memory(cluster, name))
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        pids = cluster.get_pids()
        assert "is on a tmpfs" in get_failure(cluster, "backup", directory)
        assert cluster.get_pids() == pids
