"""Steps that several failure scenarios share."""

import json

from harness.disk_faults import list_segment_files, read_quarantine_digests
from harness.history import Read
from harness.waiting import wait_until
from harness.workload import SECONDS_PER_DAY, format_event_time

# The background writers never write to this day, so no merge of theirs takes its parts.
ARCHIVE_OFFSET_SECONDS = -500 * SECONDS_PER_DAY
ARCHIVE_FROM_TIME = format_event_time(ARCHIVE_OFFSET_SECONDS)
ARCHIVE_TO_TIME = format_event_time(ARCHIVE_OFFSET_SECONDS + SECONDS_PER_DAY)
# In the size tier that starts at 4,096 rows, which the background writers fill only slowly.
LARGE_PART_ROW_COUNT = 4400
INCOMPRESSIBLE_BYTES = 4 << 20
# An idle node keeps its current segment file and up to two spares.
PREALLOCATED_SEGMENT_COUNT = 3


def get_serial(event):
    return json.loads(event.text)["scan"]["serial"]


def list_part_ids(cluster, shard_index, levels=None):
    parts = cluster.list_parts(shard_index)
    return {part["id"] for part in parts if levels is None or part["level"] in levels}


def list_replicas_writer_first(cluster, shard_index):
    writer_name = wait_until(
        lambda: cluster.get_status()["shards"][shard_index]["writer"], "a writer of the shard"
    )
    return sorted(cluster.list_replica_nodes(shard_index), key=lambda name: name != writer_name)


def prepare_interrupted_write(load):
    """Return shard 0's replicas, writer first. The caller's next write through it forms a part.

    A writer has one part in flight, so the background writers must not get ahead of that write.
    """
    names = list_replicas_writer_first(load.cluster, 0)
    load.delay_writers(0.5)
    load.save_events(load.make_events(1, 0, ARCHIVE_OFFSET_SECONDS), names[0])
    return names


def wait_for_insert_merges(cluster, shard_index):
    """Wait until the shard's current insert parts are merged. Writers must be running."""
    part_ids = wait_until(lambda: list_part_ids(cluster, shard_index, [0]), "an insert part")
    wait_until(
        lambda: part_ids.isdisjoint(list_part_ids(cluster, shard_index)), f"a merge of {part_ids}"
    )


def wait_for_tier_merge(cluster, shard_index):
    """Wait for a new merge of merged parts. Writers must be running."""
    higher_levels = range(2, 64)
    part_ids = list_part_ids(cluster, shard_index, higher_levels)
    wait_until(
        lambda: list_part_ids(cluster, shard_index, higher_levels) - part_ids, "a part of level 2"
    )


def save_archive_part(load, shard_index, row_count=200):
    """Save events that become one part file, and return them. Writers must not be running."""
    events = load.make_events(row_count, shard_index, ARCHIVE_OFFSET_SECONDS)
    # A single insert part is not merged.
    load.save_events(events[: row_count // 2])
    load.save_events(events[row_count // 2 :])
    wait_until(lambda: len(list_part_ids(load.cluster, shard_index, [0])) < 2, "an insert merge")
    return events


def save_incompressible_events(load):
    """Save and return archive events that become one large part of each shard."""
    event_count = LARGE_PART_ROW_COUNT * len(load.shards)
    events = [
        load.workload.make_event(
            load.rng,
            ARCHIVE_OFFSET_SECONDS,
            f"archive/{index}",
            description=load.rng.randbytes(INCOMPRESSIBLE_BYTES // event_count).hex(),
        )
        for index in range(event_count)
    ]
    load.save_events(events)
    for shard_index in range(len(load.shards)):
        wait_for_insert_merges(load.cluster, shard_index)
    return events


def merge_away_parts(load, shard_index, part_ids):
    """Fill the size tiers of archive parts until merges have replaced all of part_ids."""

    def fill_next_tier():
        parts = [part for part in load.cluster.list_parts(shard_index) if part["id"] in part_ids]
        if parts:
            save_archive_part(load, shard_index, max(2, parts[0]["rows"]))
        return not parts

    wait_until(fill_next_tier, f"merges of {part_ids}")


def make_archive_reads(events, **parameters):
    """Return one Read of each kind that needs the part of events."""
    time_range = {"from_time": ARCHIVE_FROM_TIME, "to_time": ARCHIVE_TO_TIME}
    shipment_ids = sorted({event.shipment_id for event in events})
    return [
        Read("timeline", shipment_ids=shipment_ids[:1], **time_range, **parameters),
        Read("latest", shipment_ids=shipment_ids, to_time=ARCHIVE_TO_TIME, **parameters),
        Read("count", **time_range, **parameters),
        Read("export", **time_range, **parameters),
    ]


def list_unacknowledged_events(load, write_index=0):
    """Return the valid events of history.writes[write_index:] that no response has confirmed."""
    writes = list(load.history.writes)
    sent_events = {
        event for write in writes[write_index:] if write.is_valid for event in write.events
    }
    return sent_events.difference(*(write.list_acknowledged_events() for write in writes))


def wait_for_quarantine(cluster, node_name, expected_digests):
    """Wait until the node's quarantine holds files with exactly the bytes of expected_digests."""
    data_directory = cluster.get_data_directory(node_name)
    wait_until(
        lambda: set(expected_digests) <= set(read_quarantine_digests(data_directory).values()),
        f"{len(expected_digests)} damaged files in the quarantine of {node_name}",
    )


def wait_for_empty_directories(cluster, node_names):
    """Wait until the nodes have deleted every part and journal. The quarantine may remain."""
    for name in node_names:
        data_directory = cluster.get_data_directory(name)
        wait_until(
            lambda directory=data_directory: not list_replica_files(directory),
            f"the deletion of {list_replica_files(data_directory)[:5]}",
        )


def list_replica_files(data_directory):
    patterns = ("parts/*", "staging/*", "manifests/*")
    paths = [path for pattern in patterns for path in data_directory.glob(pattern)]
    return paths + list_segment_files(data_directory)[PREALLOCATED_SEGMENT_COUNT:]


def wait_until_verified(cluster):
    """Repeat `waybill verify`, which repairs what it finds, until it finds nothing."""
    cluster.wait_until_healthy()
    wait_until(
        lambda: cluster.run_command("verify", expected_exit_code=None).returncode == 0,
        "a verification without findings",
    )
