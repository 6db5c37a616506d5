"""Partitions under the recorded load, and the tool that injects them."""

import time

import pytest

from harness.checker import BOUNDED_STALENESS_SECONDS
from harness.disk_faults import list_part_files, wipe_directory
from harness.history import Read
from harness.network import CLIENT_NAME
from harness.rack_restart import generate_parts
from harness.recorded_load import record_load
from harness.scenarios import list_replicas_writer_first, wait_for_insert_merges
from harness.waiting import wait_until

# Far above the expected second or two, and far below the timeouts of TCP.
RECONNECTION_TIMEOUT_SECONDS = 30


def wait_for_replica_state(api, node_name, expected_state):
    def has_expected_state():
        shards = api.get_response("/v1/cluster").parse_json()["shards"]
        replicas = [replica for shard in shards for replica in shard["replicas"]]
        return any(r["node"] == node_name and r["state"] == expected_state for r in replicas)

    wait_until(has_expected_state, f"the state {expected_state} of {node_name}")


def test_dropped_reply_leaves_the_request_applied(isolated_cluster):
    cluster = isolated_cluster
    with record_load(cluster) as load:
        events = load.make_events(10)
        with cluster.network.drop_replies(["node-0"], [CLIENT_NAME]):

            def is_stored_without_reply():
                write = load.post_events("node-0", events, timeout_seconds=1)
                assert write.exchange.status_code is None
                return set(events) <= set(load.export_events("node-1").events)

            wait_until(is_stored_without_reply, "the events of a request without a reply")


@pytest.mark.parametrize("fault", ["partition_two_way", "partition_one_way", "block_connections"])
def test_partition_affects_only_the_named_processes(isolated_cluster, fault):
    cluster = isolated_cluster
    coordinator_names = list(cluster.list_processes("coordinator"))
    api = cluster.get_api("node-1")
    with getattr(cluster.network, fault)(["node-0"], coordinator_names):
        wait_for_replica_state(api, "node-0", "down")
        wait_for_replica_state(api, "node-2", "ready")
        assert cluster.get_api("node-0").send_request("GET", "/healthz").status_code == 200
    wait_for_replica_state(api, "node-0", "ready")


@pytest.mark.parametrize("direction", ["outbound", "inbound"])
def test_one_way_partition_of_the_writer(isolated_cluster, direction):
    cluster, network = isolated_cluster, isolated_cluster.network
    with record_load(cluster) as load:
        for other_role in ("node", "coordinator"):
            writer_name = list_replicas_writer_first(cluster, 0)[0]
            sides = [[writer_name], list(cluster.list_processes(other_role).keys() - {writer_name})]
            if direction == "inbound":
                sides.reverse()
            for inject_fault in (network.partition_one_way, network.block_connections):
                with inject_fault(*sides):
                    load.wait_for_service()
                    wait_for_insert_merges(cluster, 0)
                load.wait_for_service()


def test_isolated_replica_serves_no_outdated_read(isolated_cluster):
    cluster = isolated_cluster
    with record_load(cluster) as load:
        isolated_name, peer_name, _ = list_replicas_writer_first(cluster, 0)
        other_names = list(cluster.list_processes().keys() - {isolated_name})
        with cluster.network.partition_two_way([isolated_name], other_names):
            [event] = load.make_events(1, shard_index=0)
            token = load.save_events([event], peer_name).exchange.body["token"]
            time.sleep(BOUNDED_STALENESS_SECONDS)
            for consistency, read_token in [("strong", None), ("stale", token), ("bounded", None)]:
                read = Read("timeline", consistency, read_token, [event.shipment_id])
                assert not load.run_read(read, isolated_name).is_complete
            read = Read("timeline", "stale", shipment_ids=[event.shipment_id])
            assert load.run_read(read, isolated_name).is_complete


def test_read_only_after_reconnect_during_a_copy(isolated_cluster):
    cluster, network = isolated_cluster, isolated_cluster.network
    part_count = 1000
    generate_parts(cluster, part_count)
    name, *peer_names = cluster.list_replica_nodes(0)
    data_directory = cluster.get_data_directory(name)
    with record_load(cluster, has_other_events=True) as load:
        cluster.kill_processes(name)
        wipe_directory(data_directory)
        load.record_quarantine(name)
        with network.limit_bandwidth(peer_names, [name], kib_per_second=200):
            cluster.start_processes(name)
            pid = cluster.get_pids()[name]
            wait_until(lambda: list_part_files(data_directory), "the first copied part")
            with network.partition_two_way([name], list(cluster.list_processes("coordinator"))):
                assert len(list_part_files(data_directory)) < part_count
                wait_for_replica_state(cluster.get_api(peer_names[0]), name, "down")
                load.wait_for_service()
        cluster.wait_until_healthy()

        # Writes now need the reconnected replica.
        cluster.kill_processes(peer_names[0])
        load.wait_for_service(timeout_seconds=RECONNECTION_TIMEOUT_SECONDS)
        assert cluster.get_pids()[name] == pid
        cluster.start_processes(peer_names[0])


def test_read_only_after_reconnect_during_merges(isolated_cluster):
    cluster = isolated_cluster
    names = cluster.list_replica_nodes(0)
    api = cluster.get_api(cluster.list_replica_nodes(1)[0])
    pids = cluster.get_pids()
    with record_load(cluster) as load:
        for _ in range(2):
            # The insert parts of the last second become due, and their merge cannot commit.
            with cluster.network.partition_two_way(names, cluster.list_processes("coordinator")):
                for name in names:
                    wait_for_replica_state(api, name, "down")
                    write = load.post_events(name, load.make_events(5, shard_index=0))
                    assert write.list_acknowledged_events() == []
                load.wait_for_service([1])
            load.add_note("reconnected")
            load.wait_for_service(timeout_seconds=RECONNECTION_TIMEOUT_SECONDS)
            load.add_note("serving")
            wait_for_insert_merges(cluster, 0)
    assert cluster.get_pids() == pids


def test_reads_from_incomplete_replica(isolated_cluster):
    cluster, network = isolated_cluster, isolated_cluster.network
    name, *peer_names = cluster.list_replica_nodes(0)
    with record_load(cluster) as load:
        events = load.make_events(500, shard_index=0)
        token = load.save_events(events).exchange.body["token"]
        wait_for_insert_merges(cluster, 0)

        def read_through_wiped_node():
            """Return whether each kind of read succeeded. The history checker verifies them."""
            shipment_ids = [load.rng.choice(events).shipment_id]
            reads = [
                Read("timeline", "stale", token, shipment_ids),
                Read("latest", "bounded", None, shipment_ids),
                Read("count", "strong"),
                Read("export", "stale", token),
            ]
            return [load.run_read(read, name).is_complete for read in reads]

        load.node_names += [name] * 3
        for is_cut_off_from_peers in (True, False):
            cluster.kill_processes(name)
            wipe_directory(cluster.get_data_directory(name))
            load.record_quarantine(name)
            with network.partition_two_way([name], peer_names if is_cut_off_from_peers else []):
                cluster.start_processes(name)
                if is_cut_off_from_peers:
                    # No replica is reachable that holds the parts, before or after the node has
                    # concluded so.
                    for _ in range(2):
                        assert not any(read_through_wiped_node())
                        load.wait_for_service()
            wait_until(lambda: all(read_through_wiped_node()), f"complete reads via {name}")
            cluster.wait_until_healthy()
