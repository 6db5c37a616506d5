"""Open bugs of rows that are inserted again."""

import json
import os

from harness import disk_faults
from harness.events import make_event
from harness.health import get_problems
from harness.interrupted_recovery import interrupt_recovery
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.single_shard import NODE_NAMES
from harness.unmerged_parts import FIRST_RECORD_OFFSET
from harness.waiting import wait_until
from test_recover_unlisted import save_unjournaled_part


@mark_known_issue("a row that is inserted again into a serving shard gets a new commit version")
def test_feed_keeps_the_order_of_a_part_that_returns_after_recover(new_cluster, tmp_path):
    cluster = new_cluster
    shipment_id = save_unjournaled_part(cluster, tmp_path)[0]["shipment_id"]
    interrupt_recovery(cluster)
    segments_directory = cluster.get_data_directory("node-0") / "segments"
    disk_faults.copy_directory(segments_directory, tmp_path / "segments")
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    wait_until(lambda: "parts_unavailable" in get_problems(cluster), "the report of the part")
    cluster.kill_processes("node-0")
    cluster.get_api("node-1").save_events([make_event(shipment_id, 0, status="last")])
    disk_faults.copy_directory(tmp_path / "segments", segments_directory)
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()
    lines = cluster.run_command("changes").stdout.splitlines()
    events = [json.loads(line)["event"] for line in lines]
    statuses = [event.get("status") for event in events if event["shipment_id"] == shipment_id]
    with expect_known_issue():
        assert statuses[-1] == "last"
