"""Open faults of the part store. The README's known issues describe them."""

import os

from harness.known_issues import mark_known_issue
from harness.waiting import wait_until


@mark_known_issue("the segment may have acknowledged events, and cannot be quarantined")
def test_node_starts_with_a_segment_that_has_a_damaged_inode(new_cluster):
    """A symbolic link to itself fails stat and open, as a damaged inode does."""
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.run_command("local", "stop", "node-0")
    path = cluster.get_data_directory("node-0") / "segments" / f"{1:016x}.segment"
    os.symlink(path, path)
    cluster.start_processes("node-0")
    api = cluster.get_api("node-0")
    wait_until(lambda: "node-0" not in cluster.get_pids() or api.is_ready(), "the end of the start")
    assert "node-0" in cluster.get_pids()
