"""An index yields its disk space to the writes."""

import pytest

from harness.events import make_batch, make_event
from harness.power_loss import find_skip_reason
from harness.single_shard import NODE_NAMES, merge_insert_parts
from harness.small_disks import (
    RESERVE_BYTES,
    fill_disk,
    free_disk,
    reserve_cluster_with_small_disks,
    wait_for_full_nodes,
)
from harness.units import MIB
from harness.waiting import wait_until

SKIP_REASON = find_skip_reason()
pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))

EVENT_COUNT = 10_000
PARCELS_PER_EVENT = 100


@pytest.fixture
def cluster(tmp_path):
    """Its index on `parcels` would take about 16 MiB."""
    with reserve_cluster_with_small_disks(tmp_path, NODE_NAMES, 500 * MIB) as cluster:
        cluster.bring_up("--shards", 1)
        for first_index in range(0, EVENT_COUNT, 2000):
            indexes = range(first_index, first_index + 2000)
            cluster.get_api().save_events([make_parcel_event(index) for index in indexes])
        merge_insert_parts(cluster, lambda: make_batch(1))
        yield cluster


def make_parcel_event(index):
    first_parcel = index * PARCELS_PER_EVENT
    parcels = list(range(first_parcel, first_parcel + PARCELS_PER_EVENT))
    return make_event(f"S-{index}", index, parcels=parcels)


def get_index(cluster):
    return cluster.run_json_command("index", "list")["indexes"][1]


def wait_for_space_errors(cluster):
    def has_errors():
        errors = get_index(cluster)["errors"]
        return sum("too little disk space" in error for error in errors) == len(NODE_NAMES)

    wait_until(has_errors, "an error of the index on each node")


def assert_serves(cluster):
    cluster.get_api().save_events(make_batch(10))
    query = {"where": {"parcels": 777}, "consistency": "strong"}
    events = cluster.get_api().run_query("/v1/query", query).parse_json()["events"]
    assert events == [make_parcel_event(777 // PARCELS_PER_EVENT)]


def test_index_is_built_only_once_it_fits(cluster):
    for name in NODE_NAMES:
        fill_disk(cluster, name, RESERVE_BYTES + 12 * MIB)
    cluster.run_command("index", "add", "parcels")
    wait_for_space_errors(cluster)
    assert get_index(cluster)["state"] == "building"
    assert_serves(cluster)
    for name in NODE_NAMES:
        assert "refusing new insert parts" not in cluster.read_log(name)
        free_disk(cluster, name)
    cluster.run_command("index", "add", "parcels", "--wait")
    assert_serves(cluster)


def test_index_is_removed_before_writes_stop(cluster):
    cluster.run_command("index", "add", "parcels", "--wait")
    assert get_index(cluster)["bytes"] > len(NODE_NAMES) * 12 * MIB
    with cluster.pause_processes(*NODE_NAMES):
        for name in NODE_NAMES:
            fill_disk(cluster, name, RESERVE_BYTES - 2 * MIB)
    wait_for_space_errors(cluster)
    wait_until(lambda: not list(cluster.directory.glob("*/data/indexes/*/*")), "no index file")
    wait_for_full_nodes(cluster, [])
    assert (get_index(cluster)["state"], get_index(cluster)["bytes"]) == ("building", 0)
    assert_serves(cluster)
    for name in NODE_NAMES:
        free_disk(cluster, name)
    cluster.run_command("index", "add", "parcels", "--wait")
    assert_serves(cluster)
