"""Seeding a replica under the recorded load, at default and at throttled rates."""

import contextlib
import os
import time

import pytest

from harness.disk_faults import list_part_files
from harness.events import format_time, make_event
from harness.operations import (
    STALLING_TRANSFER_RATE,
    get_operation,
    get_replica_states,
    run_operation,
    set_settings,
    submit_operation,
    wait_for_operation,
)
from harness.recorded_load import record_load
from harness.scenarios import (
    LARGE_PART_ROW_COUNT,
    make_archive_reads,
    save_incompressible_events,
    wait_for_empty_directories,
    wait_for_insert_merges,
)
from harness.units import KIB
from harness.waiting import wait_until
from harness.workload import SECONDS_PER_DAY

SHARD_ID = 1
DONORS = ("node-0", "node-1", "node-2")
RECIPIENT = "node-3"
ADDITION = ("replica", "add", "--shard", SHARD_ID, "--node", RECIPIENT)
FIRST_CHUNK_BYTES = 256 * KIB  # A donor sends this much without waiting.
MERGE_FAN_IN = 8


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1")
    return new_cluster


def get_file_sizes(data_directory, pattern):
    sizes = {}
    for path in data_directory.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            sizes[path.name.split(".")[0]] = path.stat().st_size
    return sizes


def wait_for_copied_bytes(cluster, operation_id, byte_count):
    def get_progress():
        operation = get_operation(cluster, operation_id)
        return operation if operation["copied_bytes"] >= byte_count else None

    return wait_until(get_progress, f"{byte_count} copied bytes")


def test_donor_starvation(cluster):
    with record_load(cluster) as load:
        save_incompressible_events(load)
        run_operation(cluster, *ADDITION)
        cluster.wait_until_healthy()
        run_operation(cluster, "replica", "remove", "--shard", SHARD_ID, "--node", RECIPIENT)
        wait_for_empty_directories(cluster, [RECIPIENT])

        # The upper bounds hold however slow the machine is.
        rate = 256 * KIB
        set_settings(cluster, max_transfer_rate=rate)
        load.wait_for_service()
        start_time = time.monotonic()
        operation_id = submit_operation(cluster, *ADDITION)
        burst_bytes = len(DONORS) * FIRST_CHUNK_BYTES
        operation = wait_for_copied_bytes(cluster, operation_id, burst_bytes + rate)
        allowed_bytes = len(DONORS) * rate * (time.monotonic() - start_time) + burst_bytes
        assert operation["copied_bytes"] <= allowed_bytes
        assert operation["remaining_bytes"] > 0

        set_settings(cluster, max_transfer_rate=STALLING_TRANSFER_RATE)
        for name in DONORS:
            load.node_names = [name]
            load.wait_for_service()
            wait_for_insert_merges(cluster, 0)
        load.refresh_topology()
        assert get_replica_states(cluster, SHARD_ID)[RECIPIENT] == "seeding"

        # The rest would take half an hour at the previous rate.
        assert get_operation(cluster, operation_id)["remaining_bytes"] > 1800 * KIB
        set_settings(cluster, max_transfer_rate="100MB/s")
        wait_for_operation(cluster, operation_id)


def test_reads_from_seeding_replica(cluster):
    def run_reads(events, token):
        return [
            load.run_read(read, RECIPIENT)
            for consistency in ("stale", "bounded", "strong")
            for read_token in (None, token)
            for read in make_archive_reads(events[:50], consistency=consistency, token=read_token)
        ]

    with record_load(cluster) as load:
        events = save_incompressible_events(load)
        token = load.save_events(events[:1]).exchange.body["token"]
        set_settings(cluster, max_transfer_rate=STALLING_TRANSFER_RATE)
        operation_id = submit_operation(cluster, *ADDITION)
        wait_for_copied_bytes(cluster, operation_id, 1)
        # The checker would accept any older version from a stale read.
        for read in run_reads(events, token):
            if read.is_complete and read.kind in ("count", "export"):
                assert (read.count or len(read.events)) == len(events)

        # A donor that saw the others exit would lift the rate limit to restore the quorum.
        with cluster.pause_processes(*DONORS):
            cluster.kill_processes(*DONORS)
        assert get_replica_states(cluster, SHARD_ID)[RECIPIENT] == "seeding"
        for read in make_archive_reads(events[:50], consistency="stale"):
            assert load.run_read(read, RECIPIENT).exchanges[-1].status_code == 503

        cluster.start_processes(*DONORS)
        set_settings(cluster, max_transfer_rate="100MB/s")
        wait_for_operation(cluster, operation_id)
        cluster.wait_until_healthy()
        assert all(read.is_complete for read in run_reads(events, token))


def save_large_part(cluster, day_count, random_byte_count):
    """Save events of the last day_count days. Without other writes, they become one part."""
    events = [
        make_event(
            f"large/{index}",
            -(index % day_count) * SECONDS_PER_DAY,
            description=os.urandom(random_byte_count).hex(),
        )
        for index in range(LARGE_PART_ROW_COUNT)
    ]
    # A single insert part is not merged.
    cluster.get_api().save_events(events[1:])
    cluster.get_api().save_events(events[:1])


def get_large_part_sizes(cluster):
    parts = cluster.list_parts(0)
    return {part["id"]: part["bytes"] for part in parts if part["rows"] == LARGE_PART_ROW_COUNT}


def prepare_large_parts(cluster):
    """Return the id and size of a stable part, and the sizes of a tier that lacks one part."""
    save_large_part(cluster, 1, 400)
    [stable_part] = wait_until(lambda: get_large_part_sizes(cluster), "a merge").items()
    for part_count in range(2, MERGE_FAN_IN + 1):
        save_large_part(cluster, 2, 80)
        wait_until(lambda count=part_count: len(get_large_part_sizes(cluster)) == count, "a merge")
    open_sizes = get_large_part_sizes(cluster)
    del open_sizes[stable_part[0]]
    return *stable_part, open_sizes


def test_seeding_never_finishes(new_cluster):
    cluster = new_cluster
    # Parts of LARGE_PART_ROW_COUNT rows are merged at twice this setting.
    cluster.directory.mkdir(parents=True, exist_ok=True)
    (cluster.directory / "node.toml").write_text(f"merge_fan_in = {MERGE_FAN_IN // 2}\n")
    cluster.bring_up("--shards=1", "--spare-nodes=1")
    recipient_directory = cluster.get_data_directory(RECIPIENT)
    stable_id, stable_bytes, open_sizes = prepare_large_parts(cluster)
    assert sum(open_sizes.values()) > stable_bytes
    set_settings(cluster, max_transfer_rate=STALLING_TRANSFER_RATE)
    operation_id = submit_operation(cluster, *ADDITION)
    with record_load(cluster, has_other_events=True) as load:

        def get_partial_size():
            return get_file_sizes(recipient_directory, "staging/*.partial").get(stable_id, 0)

        wait_for_copied_bytes(cluster, operation_id, 1)
        # The donors merge, and delete the inputs, while the copy waits.
        save_large_part(cluster, 2, 80)
        wait_until(lambda: open_sizes.keys().isdisjoint(get_large_part_sizes(cluster)), "merges")
        for name in DONORS:
            directory = cluster.get_data_directory(name)
            wait_until(
                lambda directory=directory: open_sizes.keys().isdisjoint(
                    path.stem for path in list_part_files(directory)
                ),
                f"the deletion of the merged parts on {name}",
            )
        assert get_replica_states(cluster, SHARD_ID)[RECIPIENT] == "seeding"

        set_settings(cluster, max_transfer_rate=256 * KIB)
        wait_until(lambda: get_partial_size() >= 4 * FIRST_CHUNK_BYTES, "a partial stable part")
        set_settings(cluster, max_transfer_rate=STALLING_TRANSFER_RATE)
        load.wait_for_service()
        copied_bytes = get_operation(cluster, operation_id)["copied_bytes"]
        cluster.kill_processes(RECIPIENT)
        partial_bytes = get_partial_size()
        assert 4 * FIRST_CHUNK_BYTES <= partial_bytes < stable_bytes
        cluster.start_processes(RECIPIENT)
        wait_until(cluster.get_api(RECIPIENT).is_ready, "the restart of the recipient")
        set_settings(cluster, max_transfer_rate=1024 * KIB)

        def has_copied_stable_part():
            # In this order, because the file is renamed when it is complete.
            size_bytes = get_partial_size()
            if stable_id in get_file_sizes(recipient_directory, "parts/*"):
                return True
            assert size_bytes >= partial_bytes / 2, "the verified prefix was discarded"
            return False

        wait_until(has_copied_stable_part, "the copy of the stable part")
        # The count starts again with the recipient's process.
        copied_bytes += wait_for_operation(cluster, operation_id)["copied_bytes"]
        final_bytes = cluster.get_status()["shards"][0]["bytes"]
        load.add_note(f"{copied_bytes=} {final_bytes=}")
        # A copy of a snapshot, followed by the merge's output, would add all of open_sizes.
        assert copied_bytes <= final_bytes + sum(open_sizes.values()) / 2
        cluster.wait_until_healthy()
        row_count = cluster.get_api(RECIPIENT).count_events(
            **{"from": format_time(-SECONDS_PER_DAY)}
        )
        assert row_count == (MERGE_FAN_IN + 1) * LARGE_PART_ROW_COUNT
        wait_until(
            lambda: not get_file_sizes(recipient_directory, "staging/*.partial"), "no partial file"
        )
