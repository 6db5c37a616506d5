"""Backlogs of insert parts."""

import os
import re
from pathlib import Path

from harness.events import make_batch, make_event, make_shipment_id
from harness.failing_io import FailingIo
from harness.health import wait_for_problems
from harness.waiting import wait_until


def make_large_batch():
    """Return ten events that take 1 MB in a part."""
    return [make_event(make_shipment_id(), text=os.urandom(100_000).hex()) for _ in range(10)]


def get_merge_lane_written_bytes(pid):
    """Of the lane's threads at the normal priority. Only merges and their transfers write."""
    return sum(
        int(re.search(r"wchar: (\d+)", (path.parent / "io").read_text())[1])
        for path in Path(f"/proc/{pid}/task").glob("*/comm")
        if path.read_text() == "wb-merge\n"
        and os.getpriority(os.PRIO_PROCESS, int(path.parent.name))
        == os.getpriority(os.PRIO_PROCESS, pid)
    )


def test_backlog_is_merged_at_the_normal_priority(new_cluster, tmp_path):
    cluster, failing_io = new_cluster, FailingIo(tmp_path / "rule")
    cluster.bring_up("--shards=1", environment=failing_io.environment)
    api = cluster.get_api()
    pids = [node["pid"] for node in cluster.list_processes("node").values()]
    failing_io.start_hanging("sync", "*/data/staging/0*")

    def is_batch_refused():
        response = api.post_events(make_large_batch())
        return response.status_code == 429 and b"waiting for a merge" in response.body

    try:
        wait_until(is_batch_refused, "the 429 of a full backlog")
    finally:
        failing_io.stop_failures()
    api.save_events(make_batch(10))
    wait_until(
        lambda: min(map(get_merge_lane_written_bytes, pids)) > 1_000_000, "a merge of the backlog"
    )


def test_shard_accepts_writes_while_all_merges_fail(new_cluster, tmp_path):
    cluster, failing_io = new_cluster, FailingIo(tmp_path / "rule")
    cluster.bring_up("--shards=1", environment=failing_io.environment)
    api = cluster.get_api()
    failing_io.start_failures("open", "EIO", "*/data/staging/0*.part")
    for _ in range(150):  # More than a node keeps in memory.
        api.save_events(make_large_batch())
    assert api.count_events() == 1500
    wait_for_problems(cluster, "merges_failing")
    failing_io.stop_failures()
    api.save_events(make_large_batch())
    wait_until(lambda: cluster.get_status()["shards"][0]["part_count"] < 50, "the merges")
    assert api.count_events() == 1510
