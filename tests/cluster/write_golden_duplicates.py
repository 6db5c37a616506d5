"""Keeps a crashed cluster in which release 4.0.0 has stored events twice. Needs root.

WAYBILL_BINARY=build/releases/4/waybill /usr/bin/python3 tests/cluster/write_golden_duplicates.py
"""

import contextlib
import itertools
import tempfile
import threading
import time
from pathlib import Path

from harness.cluster import Cluster, reserve_cluster
from harness.events import make_event
from harness.golden import reserve_golden_ports
from harness.golden_duplicates import ARCHIVE_PATH, DAY_COUNT, RESENT_COUNT, make_day_events
from harness.operations import run_operation, set_settings, submit_operation, wait_for_operation
from harness.single_shard import merge_insert_parts
from write_golden_cluster import write_archive

LIVE_OFFSET_SECONDS = 100 * 86_400


def write_backup(directory: Path) -> None:
    with reserve_cluster(directory / "source") as cluster:
        cluster.bring_up("--shards", 1)
        for events in map(make_day_events, range(DAY_COUNT)):
            cluster.get_api().save_events(events[:1])
            cluster.get_api().save_events(events[1:])
            merge_insert_parts(cluster, list)
        run_operation(cluster, "backup", directory / "backup")


def write_live_events(cluster: Cluster, stop_event: threading.Event) -> None:
    api = cluster.get_api("node-1")
    for index in itertools.count():
        if stop_event.wait(0.02):
            return
        api.post_events([make_event(f"live-{threading.get_ident()}", LIVE_OFFSET_SECONDS + index)])


def resend_attached_events(cluster: Cluster) -> None:
    """Resend events of each part that is attached beside a merge, until a resend inserts them."""
    days_by_row_count = {len(make_day_events(day)): day for day in range(DAY_COUNT)}
    writer_api, observer_api = cluster.get_api("node-0"), cluster.get_api("node-2")
    previous_ids: set[str] = set()
    while days_by_row_count:
        time.sleep(0.01)
        parts = observer_api.get_response("/v1/parts", shard=1).parse_json()["parts"]
        ids = {part["id"] for part in parts}
        has_merge, previous_ids = bool(previous_ids - ids), ids
        for part in parts:
            day = days_by_row_count.pop(part["rows"], None)
            if day is None or not has_merge:
                continue
            response = writer_api.post_events(make_day_events(day)[:RESENT_COUNT])
            if response.status_code == 200 and response.parse_json()["inserted"] > 0:
                return
    raise RuntimeError("no resend was stored twice; run it again")


def write_golden_duplicates() -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_backup(directory)
        cluster = stack.enter_context(reserve_golden_ports(directory / "c"))
        cluster.directory.mkdir()
        (cluster.directory / "coordinator.toml").write_text("append_interval_ms = 400\n")
        (cluster.directory / "node.toml").write_text("merge_fan_in = 2\n")
        cluster.bring_up("--shards", 1)
        set_settings(cluster, max_transfer_rate="20KiB/s")
        stop_event = threading.Event()
        stack.callback(stop_event.set)
        for _ in range(3):
            threading.Thread(target=write_live_events, args=(cluster, stop_event)).start()
        operation_id = submit_operation(cluster, "restore", directory / "backup")
        resend_attached_events(cluster)
        stop_event.set()
        set_settings(cluster, max_transfer_rate="400MiB/s")
        wait_for_operation(cluster, operation_id)
        cluster.kill_processes(*cluster.get_pids())
        write_archive(cluster, ARCHIVE_PATH)


if __name__ == "__main__":
    write_golden_duplicates()
