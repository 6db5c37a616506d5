"""Cuts the power of all three replicas, the coordinators and etcd at once, under load."""

import collections
import itertools
import json
import mmap
import os
import time

import pytest

from harness.api import Api
from harness.commands import BINARY_PATH
from harness.history import Read
from harness.power_loss import SECTOR_BYTES, find_skip_reason, mount_disks
from harness.recorded_load import record_load
from harness.waiting import TIMEOUT_SECONDS, wait_until

SKIP_REASON = find_skip_reason()
pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))

POWER_LOSS_COUNT = 20
NODE_NAMES = ["node-0", "node-1", "node-2"]
ETCD_NAMES = ["etcd-0", "etcd-1", "etcd-2"]
# With the first, exactly the flushed sectors survive. The others tear the unflushed writes.
EARLY_WRITE_PROBABILITIES = [0.0, 0.5, 0.9]
FILE_POLL_INTERVAL_SECONDS = 0.001
LARGE_EVENT_BYTES = 8192
LARGE_BATCH_SIZE = 50
SEGMENT_BYTES = 4 << 20
MAX_STARTUP_DELAY_SECONDS = 0.5
LOSS_MESSAGE = "lost the acknowledged event"


def list_files(load, subdirectory):
    return {
        (name, file_name)
        for name, node in load.nodes.items()
        for file_name in os.listdir(f"{node['data_dir']}/{subdirectory}")
    }


def wait_for_file_change(load, subdirectory, is_expected_change, run_between_polls=None):
    """Return as soon as is_expected_change(previous_files, files) holds."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    previous_files = list_files(load, subdirectory)
    while not is_expected_change(previous_files, files := list_files(load, subdirectory)):
        assert time.monotonic() < deadline, f"timed out: a change in {subdirectory}"
        previous_files = files
        if run_between_polls:
            run_between_polls()
        time.sleep(FILE_POLL_INTERVAL_SECONDS)


def list_parts(load, node_name):
    """Return the shard's parts as the node knows them, or None if it cannot answer yet."""
    target = f"/v1/parts?shard={load.shards[0]['id']}&node={node_name}"
    exchange, payload = load.client.send_request(node_name, target)
    return json.loads(payload)["parts"] if exchange.status_code == 200 else None


def wait_for_acknowledgement(load):
    load.save_events(load.make_events(20))


def wait_for_segment_reuse(load):
    """Fill a segment, and go on writing until a node recycles or removes one."""

    def save_large_batch():
        padding = load.rng.randbytes(LARGE_EVENT_BYTES // 2).hex()
        load.save_events(load.make_events(LARGE_BATCH_SIZE, offset_seconds=-1000, padding=padding))

    for _ in range(SEGMENT_BYTES // (LARGE_EVENT_BYTES * LARGE_BATCH_SIZE) + 1):
        save_large_batch()
    wait_for_file_change(load, "segments", lambda before, after: before - after, save_large_batch)


def wait_for_merge_output(load):
    wait_for_file_change(load, "parts", lambda before, after: after - before)


def wait_for_merge_commit(load):
    def list_merged_ids():
        return {part["id"] for part in list_parts(load, NODE_NAMES[0]) or [] if part["level"] > 0}

    previous_ids = list_merged_ids()
    wait_until(lambda: list_merged_ids() - previous_ids, "a merge commit")


def wait_for_merge_input_removal(load):
    wait_for_file_change(load, "parts", lambda before, after: before - after)


def wait_for_random_delay(load):
    time.sleep(load.rng.uniform(0, 1))


TRIGGERS = [
    wait_for_acknowledgement,
    wait_for_segment_reuse,
    wait_for_merge_output,
    wait_for_acknowledgement,
    wait_for_merge_commit,
    wait_for_random_delay,
    wait_for_acknowledgement,
    wait_for_merge_commit,
    wait_for_merge_output,
    wait_for_merge_input_removal,
]


def find_lost_parts(load):
    """Return the ids of the committed parts that no replica has."""
    return set.intersection(
        *(
            {part["id"] for part in list_parts(load, name) or [] if part["missing"]}
            for name in NODE_NAMES
        )
    )


def find_unreadable_event(load, events):
    """Return the last of events that a strong read of its shipment does not return."""
    timelines = {}
    for event in reversed(events):
        if event.shipment_id not in timelines:
            read = Read("timeline", "strong", shipment_ids=[event.shipment_id])
            timelines[event.shipment_id] = set(load.run_read(read).events)
        if event not in timelines[event.shipment_id]:
            return event
    return None


def check_recovery(cluster, load, acknowledged_events):
    """Check that the cluster becomes healthy unaided, and returns each event once."""
    apis = [Api(node["http_url"]) for node in load.nodes.values()]

    def has_recovered():
        # Without this check, a loss would only show as a timeout: the shard refuses to answer.
        if lost_ids := find_lost_parts(load):
            event = find_unreadable_event(load, acknowledged_events)
            assert event is None, f"{LOSS_MESSAGE} {event.text:.200}; no replica has {lost_ids}"
            raise AssertionError(f"no replica has the committed parts {lost_ids}")
        return all(api.is_ready() for api in apis) and cluster.get_status()["healthy"]

    wait_until(has_recovered, "a healthy cluster")
    stored_counts = collections.Counter(load.export_events().events)
    for event in acknowledged_events:
        assert stored_counts[event] > 0, f"{LOSS_MESSAGE} {event.text:.200}"
        assert stored_counts[event] == 1, f"{stored_counts[event]} copies of {event.text:.200}"


def run_power_losses(cluster, disk_directory, binary_path):
    mount_points = [cluster.directory / name / "data" for name in NODE_NAMES + ETCD_NAMES]
    with mount_disks(disk_directory, mount_points) as disks:
        try:
            cluster.bring_up("--shards", 1, "--binary", binary_path)
            with record_load(cluster) as load:
                for index, wait_for_trigger in zip(
                    range(POWER_LOSS_COUNT), itertools.cycle(TRIGGERS)
                ):
                    cycle_power(cluster, disks, load, index, wait_for_trigger)
        finally:
            if cluster.exists():
                disks.cut_power(cluster.get_pids().values())


def cycle_power(cluster, disks, load, index, wait_for_trigger):
    pids = cluster.get_pids()
    wait_for_trigger(load)
    disks.cut_power(pids.values())
    load.add_note(f"power loss {index + 1} after {wait_for_trigger.__name__}")
    acknowledged_events = [
        event for write in load.history.writes[:] for event in write.list_acknowledged_events()
    ]

    probability = EARLY_WRITE_PROBABILITIES[index % len(EARLY_WRITE_PROBABILITIES)]
    if index % 4 == 3:
        disks.power_on(probability, seed=index)
        cluster.start_processes(*pids)
        startup_pids = cluster.get_pids()
        time.sleep(load.rng.uniform(0, MAX_STARTUP_DELAY_SECONDS))
        disks.cut_power(startup_pids.values())
        load.add_note("additional power loss during start-up")
    disks.power_on(probability, seed=index)
    load.record_quarantine(*NODE_NAMES)
    cluster.start_processes(*pids)
    check_recovery(cluster, load, acknowledged_events)
    load.wait_for_service()


def test_power_loss_loses_no_acknowledged_event(new_cluster, tmp_path):
    run_power_losses(new_cluster, tmp_path / "disks", BINARY_PATH)


@pytest.mark.parametrize("variant", ["no_segment_sync", "no_part_sync"])
def test_power_loss_detects_a_removed_sync(new_cluster, tmp_path, variant):
    with pytest.raises(AssertionError, match=LOSS_MESSAGE):
        run_power_losses(new_cluster, tmp_path / "disks", f"{BINARY_PATH}_{variant}")


def test_disk_drops_direct_writes_that_were_not_synced(tmp_path):
    path = tmp_path / "mount" / "file"
    with mount_disks(tmp_path / "disks", [path.parent]) as disks:
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
        with open(descriptor, "wb", buffering=0), mmap.mmap(-1, SECTOR_BYTES) as aligned_buffer:
            aligned_buffer[:] = b"a" * SECTOR_BYTES
            os.pwrite(descriptor, aligned_buffer, 0)
            os.fsync(descriptor)
            aligned_buffer[:] = b"b" * SECTOR_BYTES
            os.pwrite(descriptor, aligned_buffer, 0)
        assert path.read_bytes() == b"b" * SECTOR_BYTES
        disks.cut_power()
        disks.power_on()
        assert path.read_bytes() == b"a" * SECTOR_BYTES
