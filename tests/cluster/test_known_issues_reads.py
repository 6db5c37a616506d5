"""Known bugs of reads."""

import time

from harness.api import build_timeline_path
from harness.checker import BOUNDED_STALENESS_SECONDS
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import (
    run_operation,
)
from harness.waiting import wait_until


@mark_known_issue("the absent replica may have committed a write through a coordinator")
def test_three_of_four_replicas_serve_reads_without_a_coordinator(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    run_operation(new_cluster, "replica", "add", "--shard", 1, "--node", "node-3")
    api, path = new_cluster.get_api(), build_timeline_path("A")
    new_cluster.kill_processes("node-3", *new_cluster.list_processes("coordinator"))
    time.sleep(BOUNDED_STALENESS_SECONDS)
    with expect_known_issue():
        wait_until(lambda: api.send_request("GET", path).status_code == 200, "a bounded read", 3)
