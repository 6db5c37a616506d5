"""Leaves a part of a single-shard cluster only in the segments of its stopped nodes."""

import os

from harness import disk_faults
from harness.events import make_batch
from harness.single_shard import NODE_NAMES
from harness.waiting import wait_until

FIRST_RECORD_OFFSET = 4096


def truncate_segments(cluster, *node_names):
    for name in node_names:
        for path in disk_faults.list_segment_files(cluster.get_data_directory(name)):
            os.truncate(path, FIRST_RECORD_OFFSET)


def save_unmerged_part(cluster, node_names=NODE_NAMES):
    """Return all saved events. The nodes are stopped, and the last batch starts a segment."""
    events = []

    def try_save_part():
        part_paths = set(cluster.directory.glob("*/data/parts/*"))
        batch = make_batch(100)
        cluster.get_api().save_events(batch)
        events.extend(batch)
        for name in node_names:
            assert cluster.get_api(name).count_events() == len(events)
        cluster.run_command("local", "stop", *node_names)
        if set(cluster.directory.glob("*/data/parts/*")) == part_paths:
            return True
        # A node merges a small insert after a second, and has no setting for that delay.
        cluster.start_processes(*node_names)
        for name in node_names:
            wait_until(cluster.get_api(name).is_ready, f"the readiness of {name}")
        return False

    wait_until(try_save_part, "a stop before the merge")
    return events


def post_uncommitted_events(cluster, api, events):
    """Leave events in the segments of the running nodes, and kill every node."""
    assert api.post_events(events).status_code == 503
    cluster.kill_processes(*cluster.get_pids().keys() & NODE_NAMES)
