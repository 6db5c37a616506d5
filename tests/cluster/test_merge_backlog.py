"""A backlog of insert parts is merged at the normal CPU priority."""

import os
import re
from pathlib import Path

from harness.events import make_batch, make_event, make_shipment_id
from harness.failing_io import FailingIo
from harness.waiting import wait_until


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
        events = [make_event(make_shipment_id(), text=os.urandom(100_000).hex()) for _ in range(10)]
        response = api.post_events(events)
        return response.status_code == 429 and b"waiting for a merge" in response.body

    try:
        wait_until(is_batch_refused, "the 429 of a full backlog")
    finally:
        failing_io.stop_failures()
    api.save_events(make_batch(10))
    wait_until(
        lambda: min(map(get_merge_lane_written_bytes, pids)) > 1_000_000, "a merge of the backlog"
    )
