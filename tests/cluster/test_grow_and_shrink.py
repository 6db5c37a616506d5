"""Manual rebalancing: 12 nodes become 18, then 12 with four shards, and are all replaced."""

import os

from harness.events import format_time, make_event, make_shipment_id, make_timeline
from harness.operations import (
    add_node,
    add_node_beside,
    assert_settled,
    count_replicas,
    forget_node,
    limit_transfers,
    run_operation,
    set_settings,
    submit_operation,
)
from harness.recorded_load import record_load
from harness.scaling import (
    count_quarantine_entries,
    drain_nodes,
    list_boundaries,
    measure_load_deviations,
    merge_shards_to_boundaries,
    replace_nodes,
)
from harness.scenarios import wait_for_empty_directories
from harness.waiting import wait_until

MAX_LOAD_DEVIATION = 0.15
MAX_SEED_COUNT = 3  # Fewer than the shards, each of which moves one replica at a time.
# Enough shipments that they outweigh the random imbalance of the recorded load's.
PRELOAD_BATCH_COUNT = 10
PRELOAD_BATCH_SIZE = 10_000
PAGED_SHIPMENT_COUNT = 24


class EarlyReader:
    """Holds a token and cursors from before the first operation."""

    def __init__(self, api):
        for _ in range(PRELOAD_BATCH_COUNT):
            api.save_events(
                [
                    make_event(make_shipment_id(), description=os.urandom(64).hex())
                    for _ in range(PRELOAD_BATCH_SIZE)
                ]
            )
        self.timelines = [make_timeline(5) for _ in range(PAGED_SHIPMENT_COUNT)]
        events = [event for timeline in self.timelines for event in timeline]
        self.event_count = PRELOAD_BATCH_COUNT * PRELOAD_BATCH_SIZE + len(events)
        self.token = api.save_events(events)["token"]
        self.cursors = [
            api.get_timeline(timeline[0]["shipment_id"], limit=2)["next_cursor"]
            for timeline in self.timelines
        ]

    def check_reads(self, api):
        for timeline, cursor in zip(self.timelines, self.cursors, strict=True):
            shipment_id = timeline[0]["shipment_id"]
            page = api.get_timeline(shipment_id, "stale", token=self.token, cursor=cursor)
            assert page == {"events": timeline[2:]}
        assert api.count_events(**{"from": format_time(0)}) == self.event_count
        result = api.save_events([event for timeline in self.timelines for event in timeline])
        assert result["inserted"] == 0 and result["token"] >= self.token


def check_phase(load, reader, expected_node_count):
    cluster = load.cluster
    load.refresh_topology()
    load.add_note(f"{len(load.shards)} shards on {len(load.nodes)} nodes")
    assert_settled(cluster)
    assert count_replicas(cluster).keys() == load.nodes.keys()
    assert len(load.nodes) == expected_node_count
    for name in load.nodes:
        reader.check_reads(cluster.get_api(name))

    def is_even():
        deviations = measure_load_deviations(cluster)
        load.add_note(f"load deviations: {deviations}")
        return max(deviations.values()) <= MAX_LOAD_DEVIATION

    # The rewrites of a split and the deletions of a release continue in the background.
    wait_until(is_even, "an even load")
    load.wait_for_service()
    assert count_quarantine_entries(cluster) == 0


def count_seeding_replicas(cluster):
    replicas = [
        replica for shard in cluster.get_status()["shards"] for replica in shard["replicas"]
    ]
    return sum(replica["membership"] == "seeding" for replica in replicas)


def retire_nodes(cluster, node_names):
    wait_for_empty_directories(cluster, node_names)
    for name in node_names:
        forget_node(cluster, name)
    wait_until(lambda: cluster.get_pids().keys().isdisjoint(node_names), "the nodes' exit")


def test_manual_rebalancing(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 4)
    set_settings(cluster, max_concurrent_seeds=MAX_SEED_COUNT)
    boundaries = list_boundaries(cluster)
    reader = EarlyReader(cluster.get_api())
    with record_load(cluster, has_other_events=True) as load:
        initial_names = list(load.nodes)
        for _ in range(6):
            add_node(cluster)
        load.refresh_topology()
        assert run_operation(cluster, "rebalance")["created_shards"]
        check_phase(load, reader, 18)

        # Initial nodes, so that the shrinking does not merely undo the moves.
        drain_nodes(cluster, initial_names[:6])
        retire_nodes(cluster, initial_names[:6])
        check_phase(load, reader, 12)

        merge_shards_to_boundaries(cluster, boundaries)
        assert list_boundaries(cluster) == boundaries
        check_phase(load, reader, 12)

        new_names_by_old = {name: add_node_beside(cluster, name) for name in load.nodes}
        load.refresh_topology()
        with limit_transfers(cluster):
            for names in new_names_by_old.items():
                submit_operation(cluster, "node", "replace", *names)
            wait_until(lambda: count_seeding_replicas(cluster) >= MAX_SEED_COUNT, "the first seeds")
            load.wait_for_service()
            assert count_seeding_replicas(cluster) <= MAX_SEED_COUNT
        replace_nodes(cluster, new_names_by_old)  # The repeated commands join the running ones.
        retire_nodes(cluster, new_names_by_old.keys())
        check_phase(load, reader, 12)
        assert list_boundaries(cluster) == boundaries
