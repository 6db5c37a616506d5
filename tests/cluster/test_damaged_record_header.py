"""The only copy of a part is a segment record whose header is overwritten."""

import os

import pytest

from harness.disk_faults import list_segment_files
from harness.events import assert_stored_once, make_batch, make_event, make_shipment_id
from harness.single_shard import NODE_NAMES, list_entries
from harness.waiting import wait_until
from test_last_copies import wait_for_lost_part

RECORD_MAGIC = b"WBSR"
RECORD_HEADER_BYTES = 64
DISK_BLOCK_BYTES = 4096
SECTOR_BYTES = 512


def overwrite_only_record(cluster, events, bytes_by_offset):
    """Save events in a new cluster, and restart it with one damaged copy of their record.

    The offsets of bytes_by_offset count from the start of the record.
    """
    cluster.bring_up("--shards", 1)
    cluster.run_command("local", "stop", "node-2")
    api = cluster.get_api("node-0")
    api.save_events(events)
    cluster.kill_processes("node-0", "node-1")
    for path in list_segment_files(cluster.get_data_directory("node-1")):
        path.unlink()
    paths = list_segment_files(cluster.get_data_directory("node-0"))
    [path] = [path for path in paths if RECORD_MAGIC in path.read_bytes()]
    with path.open("r+b") as file:
        record_offset = file.read().index(RECORD_MAGIC)
        for offset, data in bytes_by_offset.items():
            file.seek(record_offset + offset)
            file.write(data)
    cluster.start_processes(*NODE_NAMES)
    wait_until(api.is_ready, "node-0")


@pytest.mark.parametrize(("fill_byte", "event_count"), [(0x00, 500), (0xFF, 1)])
def test_record_with_an_overwritten_header_heals_the_shard(new_cluster, fill_byte, event_count):
    cluster, events = new_cluster, make_batch(event_count)
    overwrite_only_record(cluster, events, {0: bytes([fill_byte]) * RECORD_HEADER_BYTES})
    wait_until(lambda: list_entries(cluster, "--node", "node-0"), "the quarantine of the record")
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api("node-0").export_events(), events)


@pytest.mark.parametrize(
    "bytes_by_offset",
    [
        pytest.param({0: bytes(DISK_BLOCK_BYTES)}, id="zeroed_first_block"),
        pytest.param({0: bytes(SECTOR_BYTES)}, id="zeroed_first_sector"),
        pytest.param({0: b"\xff" * RECORD_HEADER_BYTES, 2000: bytes(64)}, id="header_and_payload"),
    ],
)
def test_intact_blocks_of_a_record_without_a_header_are_salvaged(new_cluster, bytes_by_offset):
    # Enough bytes for several blocks of one insert part.
    events = [
        make_event(make_shipment_id(), index, description=os.urandom(256).hex())
        for index in range(1000)
    ]
    overwrite_only_record(new_cluster, events, bytes_by_offset)
    wait_for_lost_part(new_cluster)
    assert new_cluster.run_json_command("accept-loss", "--shard=1", "--yes")["salvaged_events"] > 0
