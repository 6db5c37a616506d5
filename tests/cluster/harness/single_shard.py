"""Steps for a cluster with one shard, whose replicas are on NODE_NAMES."""

from pathlib import Path

from harness.events import make_batch
from harness.waiting import wait_until

NODE_NAMES = ["node-0", "node-1", "node-2"]


def save_merged_part(cluster, node_names=NODE_NAMES, event_count=1000):
    """Return the events of a new merged part, and its file on each of node_names."""
    api = cluster.get_api(node_names[0])
    old_ids = {part["id"] for part in cluster.list_parts(0, node_names[0])}
    events = make_batch(event_count)
    # A single insert part is not merged.
    api.save_events(events[:1])
    api.save_events(events[1:])

    def find_file(name):
        parts = [part for part in cluster.list_parts(0, name) if part["id"] not in old_ids]
        is_merged = [part["rows"] for part in parts] == [event_count]
        return is_merged and parts[0]["path"]

    return events, [
        Path(wait_until(lambda name=name: find_file(name), f"a merged part on {name}"))
        for name in node_names
    ]


def merge_insert_parts(cluster, make_extra_events):
    """Wait until no insert part is left. A single one needs make_extra_events() to be merged."""

    def is_merged():
        insert_part_count = [part["level"] for part in cluster.list_parts(0)].count(0)
        if insert_part_count == 1:
            cluster.get_api().save_events(make_extra_events())
        return insert_part_count == 0

    wait_until(is_merged, "insert merges")


def list_entries(cluster, *flags):
    return cluster.run_json_command("quarantine", "list", *flags)["entries"]
