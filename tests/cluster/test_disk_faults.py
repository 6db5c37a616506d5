"""Missing, corrupt, outdated and foreign data on a node's disk, under the recorded load."""

import contextlib
import json
import random
from pathlib import Path

import pytest

from harness import disk_faults
from harness.cluster import reserve_cluster
from harness.disk_faults import compute_digest, list_part_files
from harness.events import make_batch
from harness.history import Read
from harness.rack_restart import check_data, generate_parts, list_replicas_by_rack
from harness.recorded_load import record_load
from harness.scenarios import (
    ARCHIVE_OFFSET_SECONDS,
    get_serial,
    list_part_ids,
    list_replicas_writer_first,
    make_archive_reads,
    merge_away_parts,
    save_archive_part,
    wait_for_insert_merges,
    wait_for_quarantine,
    wait_for_tier_merge,
    wait_until_verified,
)
from harness.waiting import wait_until


def find_part_file(cluster, node_name, part_id):
    """Wait until the node has the part of shard 0 in a file, and return its path."""

    def get_path():
        return next(
            (p["path"] for p in cluster.list_parts(0, node_name) if p["id"] == part_id), None
        )

    return Path(wait_until(get_path, f"a file of part {part_id} on {node_name}"))


def assert_serves_alone(load, node_name):
    """Check that the node returns every event of shard 0 while its peers are down."""
    cluster = load.cluster
    peer_names = set(cluster.list_replica_nodes(0)) - {node_name}
    cluster.wait_until_healthy()
    first_name, second_name = peer_names
    cluster.kill_processes(first_name)
    load.wait_for_service()  # Writes now need the node.
    events = load.make_events(1, shard_index=0)
    load.save_events(events)
    cluster.kill_processes(second_name)
    assert set(events) <= set(load.export_events(node_name).events)
    cluster.start_processes(*peer_names)


@pytest.mark.parametrize("damage", ["deleted", "corrupted"])
def test_stuck_queue(cluster, damage):
    names = cluster.list_replica_nodes(0)
    with record_load(cluster, should_start_writers=False) as load:
        events = save_archive_part(load, 0)
        [part_id] = list_part_ids(cluster, 0)
        paths = [find_part_file(cluster, name, part_id) for name in names]
        intact_bytes = paths[0].read_bytes()
        load.start_writers()

        cluster.kill_processes(*names)
        for path in paths:
            if damage == "deleted":
                path.unlink()
            else:
                disk_faults.flip_bit(path, offset=len(intact_bytes) - 30)  # In the footer.
        cluster.start_processes(*names)

        def does_status_name_the_part():
            for name in names:
                assert not load.run_read(make_archive_reads(events)[-1], name).is_complete
            replicas = cluster.get_status()["shards"][0]["replicas"]
            return all(replica["unavailable_parts"] == [part_id] for replica in replicas)

        wait_until(does_status_name_the_part, f"part {part_id} in the status of each replica")
        assert not cluster.get_status()["healthy"]

        # The last event is new, but only the missing part could prove that.
        affected_events = [events[0], *load.make_events(1, 0, ARCHIVE_OFFSET_SECONDS)]
        for event in affected_events:
            write = load.post_events(names[0], [event])
            assert (write.exchange.status_code, write.list_acknowledged_events()) == (503, [])
        for read in make_archive_reads(events, consistency="stale"):
            assert not load.run_read(read).is_complete
        load.save_events(load.make_events(5, 1, ARCHIVE_OFFSET_SECONDS))
        load.save_events(load.make_events(5, 0, ARCHIVE_OFFSET_SECONDS + 3600))
        load.wait_for_service()
        wait_for_insert_merges(cluster, 0)
        wait_for_tier_merge(cluster, 0)

        # One copy from a backup heals all three replicas.
        cluster.kill_processes(names[0])
        paths[0].write_bytes(intact_bytes)
        cluster.start_processes(names[0])
        cluster.wait_until_healthy()
        assert load.save_events(affected_events).exchange.body["duplicates"] >= 1


@pytest.mark.parametrize("are_peers_paused", [False, True], ids=["with_peers", "alone"])
@pytest.mark.parametrize("damage", ["bit_flip", "truncation"])
def test_corruption_while_serving(cluster, damage, are_peers_paused):
    name, *peer_names = cluster.list_replica_nodes(0)
    pids = cluster.get_pids()
    with record_load(cluster, should_start_writers=False) as load:
        events = save_archive_part(load, 0, row_count=2000)
        [part_id] = list_part_ids(cluster, 0)
        path = find_part_file(cluster, name, part_id)
        intact_digest = compute_digest(path)
        load.start_writers()
        for read in make_archive_reads(events):
            load.run_read(read, name)  # The node now has the file open, and its index in memory.

        with cluster.pause_processes(*peer_names if are_peers_paused else []):
            with path.open("rb") as damaged_file:  # The node may move the file at any moment.
                if damage == "bit_flip":
                    disk_faults.flip_bit(path, offset=path.stat().st_size // 3)
                else:
                    disk_faults.truncate_file(path, path.stat().st_size // 3)
                damaged_digest = disk_faults.digest_file(damaged_file)

            def is_quarantined_after_reads():
                # The history checker verifies that each answer is complete or a retryable error.
                reads = [load.run_read(read, name) for read in make_archive_reads(events)]
                assert not (are_peers_paused and reads[-1].is_complete)
                digests = disk_faults.read_quarantine_digests(path.parents[1])
                return damaged_digest in digests.values()

            wait_until(is_quarantined_after_reads, f"part {part_id} in the quarantine of {name}")
        wait_until(path.exists, f"a new copy of part {part_id}")
        assert compute_digest(path) == intact_digest
        assert cluster.get_pids() == pids
        assert_serves_alone(load, name)


@contextlib.contextmanager
def damage_large_replica(cluster, part_count):
    """Yield the load, a killed node with part_count part files, and those files. Then heal it."""
    data = generate_parts(cluster, part_count)
    name = list_replicas_by_rack(cluster)[0][0]  # The other racks have hard links.
    paths = list_part_files(cluster.get_data_directory(name))
    assert len(paths) >= part_count
    with record_load(cluster, has_other_events=True) as load:
        wait_for_insert_merges(cluster, 0)
        cluster.kill_processes(name)
        yield load, name, list_part_files(cluster.get_data_directory(name))
        assert_serves_alone(load, name)
    check_data(cluster, data, other_row_count=len(load.history.final_read.events))


def test_empty_parts_after_power_loss(cluster):
    rng = random.Random(1)
    with damage_large_replica(cluster, part_count=600) as (load, name, paths):
        data_directory = cluster.get_data_directory(name)
        damaged_paths = rng.sample(paths, 500)
        for index, path in enumerate(damaged_paths):
            disk_faults.truncate_file(path, rng.randrange(path.stat().st_size) if index % 2 else 0)
        expected_entries = {(path.stem, compute_digest(path)) for path in damaged_paths}
        # The files that were being written lose their ends too.
        for path in [*data_directory.glob("segments/*"), *data_directory.glob("manifests/*")]:
            disk_faults.truncate_file(path, rng.randrange(min(path.stat().st_size, 100_000) + 1))
        load.wait_for_service()
        live_part_ids = list_part_ids(cluster, 0)

        cluster.start_processes(name)
        cluster.wait_until_healthy()
        expected_entries = {entry for entry in expected_entries if entry[0] in live_part_ids}
        assert len(expected_entries) > 400

        def list_quarantine_entries():
            digests = disk_faults.read_quarantine_digests(data_directory)
            return {(file_name.rsplit("-", 1)[0], digest) for file_name, digest in digests.items()}

        wait_until(lambda: expected_entries <= list_quarantine_entries(), "each damaged part")


def test_replica_with_every_part_missing(cluster):
    with damage_large_replica(cluster, part_count=300) as (_, name, paths):
        for path in paths + disk_faults.list_segment_files(cluster.get_data_directory(name)):
            path.unlink()
        cluster.start_processes(name)


def test_replica_with_every_part_corrupt(cluster):
    rng = random.Random(1)
    with damage_large_replica(cluster, part_count=300) as (load, name, paths):
        # The sizes stay right, so start-up cannot notice the damage.
        for path in paths:
            disk_faults.flip_bit(path, rng.randrange(path.stat().st_size))
        for path in disk_faults.list_segment_files(cluster.get_data_directory(name)):
            for block_offset in range(4096, min(path.stat().st_size, 1 << 20), 4096):
                disk_faults.flip_bit(path, block_offset + 100)
        digests = {path.stem: compute_digest(path) for path in paths}

        cluster.start_processes(name)
        load.wait_for_service()
        wait_until_verified(cluster)
        live_digests = [digests[part_id] for part_id in digests.keys() & list_part_ids(cluster, 0)]
        assert len(live_digests) >= 300
        wait_for_quarantine(cluster, name, live_digests)


def test_replica_with_every_part_merged_away(cluster):
    name = cluster.list_replica_nodes(0)[0]
    with record_load(cluster, should_start_writers=False) as load:
        for _ in range(3):
            save_archive_part(load, 0)
        part_ids = list_part_ids(cluster, 0)
        for part_id in part_ids:
            find_part_file(cluster, name, part_id)
        cluster.kill_processes(name)
        merge_away_parts(load, 0, part_ids)
        load.start_writers()
        paths = list_part_files(cluster.get_data_directory(name))
        assert paths and list_part_ids(cluster, 0).isdisjoint(path.stem for path in paths)

        cluster.start_processes(name)
        assert_serves_alone(load, name)
        wait_until(lambda: not any(path.exists() for path in paths), "the removal of merged parts")


def test_false_safety_stop(cluster):
    names = cluster.list_replica_nodes(0)

    def abort_large_write():
        """Restart the shard with an aborted write. Return whether the writer had stored it."""
        events = load.make_events(3000, 0, ARCHIVE_OFFSET_SECONDS)
        # A write through each replica establishes a writer, and tells the routers which it is.
        for name in names:
            load.save_events(load.make_events(1, 0, ARCHIVE_OFFSET_SECONDS), name)
        writer_name, *peer_names = list_replicas_writer_first(cluster, 0)
        with cluster.pause_processes(*peer_names):
            write = load.post_events(writer_name, events, timeout_seconds=0.5)
            assert write.list_acknowledged_events() == []
            cluster.kill_processes(*names)
        serials = disk_faults.read_stored_serials(cluster.get_data_directory(writer_name))
        cluster.start_processes(*names)
        cluster.wait_until_healthy()
        return len(serials & set(map(get_serial, events))) > 1000

    with record_load(cluster, should_start_writers=False) as load:
        save_archive_part(load, 0, row_count=10)
        for _ in range(2):
            wait_until(abort_large_write, "an aborted write on the writer's disk")
        assert cluster.get_status()["shards"][0]["row_count"] < 1000

        # Now one replica also returns with no part that the manifest still lists.
        wait_until(abort_large_write, "an aborted write on the writer's disk")
        part_ids = list_part_ids(cluster, 0)
        cluster.kill_processes(names[0])
        merge_away_parts(load, 0, part_ids)
        load.start_writers()
        cluster.start_processes(names[0])
        assert_serves_alone(load, names[0])


def test_replica_with_an_old_directory(cluster, tmp_path):
    name, *peer_names = cluster.list_replica_nodes(0)
    data_directory = cluster.get_data_directory(name)
    with record_load(cluster) as load:
        wait_for_insert_merges(cluster, 0)
        cluster.kill_processes(name)
        disk_faults.copy_directory(data_directory, tmp_path / "old")
        cluster.start_processes(name)
        cluster.wait_until_healthy()

        # These events are on the node and on one peer, and then the node forgets them.
        cluster.kill_processes(peer_names[0])
        events = load.make_events(100, shard_index=0)
        load.save_events(events)
        cluster.kill_processes(name, peer_names[1])
        disk_faults.copy_directory(tmp_path / "old", data_directory)
        load.record_quarantine(name)

        # Two replicas that both lack the events must not answer without them.
        cluster.start_processes(name, peer_names[0])
        for running_name in (name, peer_names[0]):
            wait_until(cluster.get_api(running_name).is_ready, f"the readiness of {running_name}")
            read = Read("timeline", "strong", shipment_ids=[events[0].shipment_id])
            assert not load.run_read(read, running_name).is_complete
            assert load.post_events(running_name, events).list_acknowledged_events() == []
        cluster.start_processes(peer_names[1])
        assert_serves_alone(load, name)


def test_wrong_shard(cluster, tmp_path):
    name, other_name = (cluster.list_replica_nodes(index)[0] for index in (0, 1))
    data_directory = cluster.get_data_directory(name)
    cluster_id = cluster.get_status()["cluster_id"]
    with reserve_cluster(tmp_path / "other" / "cluster") as other_cluster:
        other_cluster.bring_up("--shards", 2)
        other_cluster.get_api().save_events(make_batch(100))
        other_cluster_id = other_cluster.get_status()["cluster_id"]
        other_cluster.run_command("local", "down")
        # The node name and the shard are the same, so only the cluster differs.
        disk_faults.copy_directory(other_cluster.get_data_directory(name), tmp_path / "of_cluster")

    def assert_halts(foreign_directory, *expected_identities):
        disk_faults.copy_directory(foreign_directory, data_directory)
        load.record_quarantine(name)
        files = disk_faults.describe_directory(data_directory)
        log_size = len(cluster.read_log(name))
        other_pids = cluster.get_pids()
        cluster.start_processes(name)
        wait_until(lambda: name not in cluster.get_pids(), f"the exit of {name}")

        last_event = json.loads(cluster.read_log(name)[log_size:].splitlines()[-1])
        message = last_event["error"].replace(str(data_directory), "")
        assert all(identity in message for identity in expected_identities), message
        wait_until(lambda: cluster.get_replica_state(name) == "halted", f"{name} halted")
        load.wait_for_service()
        assert disk_faults.describe_directory(data_directory) == files
        assert cluster.get_pids() == other_pids

    with record_load(cluster) as load:
        wait_for_insert_merges(cluster, 1)
        cluster.kill_processes(name, other_name)
        disk_faults.copy_directory(cluster.get_data_directory(other_name), tmp_path / "of_shard")
        disk_faults.copy_directory(data_directory, tmp_path / "own")
        cluster.start_processes(other_name)

        assert_halts(tmp_path / "of_shard", name, other_name)
        assert_halts(tmp_path / "of_cluster", cluster_id, other_cluster_id)

        disk_faults.copy_directory(tmp_path / "own", data_directory)
        load.record_quarantine(name)
        cluster.start_processes(name)
        assert_serves_alone(load, name)
