"""Failures between the arrival of a write and its acknowledgement, under the recorded load."""

import contextlib
import itertools

import pytest

from harness.disk_faults import read_stored_serials, wipe_directory
from harness.network import CLIENT_NAME
from harness.recorded_load import record_load
from harness.scenarios import (
    get_serial,
    list_part_ids,
    list_unacknowledged_events,
    prepare_interrupted_write,
    wait_for_insert_merges,
    wait_for_tier_merge,
)
from harness.waiting import wait_until

ROUND_COUNT = 2


def repeat_until_reached(run_round, description):
    """Repeat run_round() until ROUND_COUNT of its runs report that they hit the intended state.

    A fault has to meet a write in flight, which a test cannot arrange from outside. Every round is
    checked, whether it hits or not.
    """
    for _ in range(ROUND_COUNT):
        wait_until(run_round, description)


def post_refused_events(load, node_name, shard_index=0):
    """Send new events of a shard that cannot commit, and return them."""
    events = load.make_events(20, shard_index)
    write = load.post_events(node_name, events)
    assert write.list_acknowledged_events() == [], write.exchange
    return events


def find_single_copy_events(load, write_index, node_name, peer_names):
    """Return the unacknowledged events that only node_name has on disk. No replica may run."""
    serials, *peer_serials = (
        read_stored_serials(load.cluster.get_data_directory(name))
        for name in (node_name, *peer_names)
    )
    serials = serials.difference(*peer_serials)
    events = list_unacknowledged_events(load, write_index)
    return [event for event in events if get_serial(event) in serials]


@pytest.mark.parametrize("lost_reply", ["coordinator_to_replica", "etcd_to_coordinator"])
def test_ambiguous_commit(isolated_cluster, lost_reply):
    cluster, network = isolated_cluster, isolated_cluster.network
    replica_names = cluster.list_replica_nodes(0)
    coordinator_names = list(cluster.list_processes("coordinator"))
    server_names, client_names = {
        "coordinator_to_replica": (coordinator_names, replica_names),
        "etcd_to_coordinator": (list(cluster.list_processes("etcd")), coordinator_names),
    }[lost_reply]

    def lose_commit_replies(should_kill_replicas):
        """Return the events that were committed although no client has heard so."""
        write_index = len(load.history.writes)
        with network.drop_replies(server_names, client_names):
            post_refused_events(load, replica_names[0])
            if should_kill_replicas:
                cluster.kill_processes(*replica_names)
            network.reset_connections(*client_names)
        if should_kill_replicas:
            cluster.start_processes(*replica_names)
        load.wait_for_service()
        # A missing part would keep the cluster unhealthy.
        cluster.wait_until_healthy()
        stored_events = load.export_events().events
        return list_unacknowledged_events(load, write_index).intersection(stored_events)

    with record_load(cluster) as load:
        for should_kill_replicas in (False, True):
            events = wait_until(
                lambda kill=should_kill_replicas: lose_commit_replies(kill),
                "a commit whose reply was lost",
            )
            assert load.save_events(list(events)).exchange.body["inserted"] == 0


def test_ambiguous_commit_with_resets_and_cancellations(isolated_cluster):
    cluster, network = isolated_cluster, isolated_cluster.network
    coordinator_names = list(cluster.list_processes("coordinator"))
    node_names = list(cluster.list_processes("node"))
    with record_load(cluster) as load:
        for delay_seconds in [0.001, 0.002, 0.004, 0.008, 0.016] * 3:
            events = load.make_events(50)
            load.post_events(load.rng.choice(node_names), events, timeout_seconds=delay_seconds)
            assert network.reset_connections(*coordinator_names) > 0
            load.save_events(events)

        events = load.make_events(50)
        with network.drop_replies(node_names[:1], [CLIENT_NAME]):
            write = load.post_events(node_names[0], events, timeout_seconds=1)
        assert write.exchange.status_code is None
        load.save_events(events, node_names[1])


def test_only_copy_lost(isolated_cluster):
    cluster, network = isolated_cluster, isolated_cluster.network

    def destroy_only_copy():
        """Return the events whose only copy was destroyed."""
        writer_name, *peer_names = prepare_interrupted_write(load)
        write_index = len(load.history.writes)
        with network.partition_two_way([writer_name], peer_names):
            refused_events = post_refused_events(load, writer_name)
            cluster.kill_processes(writer_name)
        with cluster.pause_processes(*peer_names):
            single_copy_events = find_single_copy_events(load, write_index, writer_name, peer_names)
        wipe_directory(cluster.get_data_directory(writer_name))
        load.record_quarantine(writer_name)

        events = refused_events + single_copy_events
        load.save_events(events, peer_names[0])
        assert set(events) <= set(load.export_events(peer_names[1]).events)
        cluster.start_processes(writer_name)
        cluster.wait_until_healthy()
        return single_copy_events

    with record_load(cluster) as load:
        repeat_until_reached(destroy_only_copy, "a part that reached only the writer's disk")


@pytest.mark.parametrize("killed_replica", ["writer", "follower"])
def test_retry_after_unknown_status(cluster, killed_replica):
    retried_batches = []

    def kill_during_quorum_wait():
        """Return the events that the writer had synced, and whose outcome no client knows."""
        writer_name, *peer_names = prepare_interrupted_write(load)
        killed_name = writer_name if killed_replica == "writer" else peer_names[0]
        write_index = len(load.history.writes)
        events = load.make_events(20, shard_index=0)
        with cluster.pause_processes(*peer_names):
            write = load.post_events(writer_name, events, timeout_seconds=0.1)
            assert write.list_acknowledged_events() == []
            cluster.kill_processes(killed_name)
            with contextlib.ExitStack() as stack:
                if killed_name != writer_name:
                    stack.enter_context(cluster.pause_processes(writer_name))
                pending_events = find_single_copy_events(load, write_index, writer_name, peer_names)
        retried_batches.append(events + pending_events)
        load.save_events(retried_batches[-1], peer_names[1])
        cluster.start_processes(killed_name)
        cluster.wait_until_healthy()
        return pending_events

    with record_load(cluster) as load:
        repeat_until_reached(kill_during_quorum_wait, "a part that waited for its quorum")
        wait_for_insert_merges(cluster, 0)
        wait_for_tier_merge(cluster, 0)
        for events, node_name in itertools.product(retried_batches, load.node_names):
            body = load.save_events(events, node_name).exchange.body
            assert (body["inserted"], body["duplicates"]) == (0, len(events))


def test_merge_of_uncommitted_part(cluster):
    refused_events, quarantined_events = set(), set()

    def create_uncommitted_part():
        """Return the events of a part that only the third replica has."""
        third_name, *stopped_names = prepare_interrupted_write(load)
        write_index = len(load.history.writes)
        # A pause, unlike a kill, lets the writer store a part before it notices the failure.
        with cluster.pause_processes(*stopped_names), load.expect_quorum_outage([0]):
            refused_events.update(post_refused_events(load, third_name))
            cluster.kill_processes(*stopped_names, third_name)
            uncommitted_events = find_single_copy_events(
                load, write_index, third_name, stopped_names
            )

            cluster.start_processes(third_name)
            wait_until(cluster.get_api(third_name).is_ready, f"the readiness of {third_name}")
            part_ids = list_part_ids(cluster, 0)
            for _ in range(3):  # Together they outlast the delay of an insert merge.
                post_refused_events(load, third_name)
                load.wait_for_service([1])
            assert list_part_ids(cluster, 0) == part_ids
            assert set(uncommitted_events).isdisjoint(load.export_events(third_name).events)
        cluster.start_processes(*stopped_names)
        cluster.wait_until_healthy()
        wait_for_insert_merges(cluster, 0)
        quarantined_events.update(uncommitted_events)
        return uncommitted_events

    with record_load(cluster) as load:
        repeat_until_reached(create_uncommitted_part, "an uncommitted part on one replica")
        wait_for_tier_merge(cluster, 0)
        assert refused_events.isdisjoint(load.export_events().events)

        # The uncommitted parts were kept, and an operator can still have their events.
        cluster.run_command("quarantine", "restore")
        assert quarantined_events <= set(load.export_events().events)
