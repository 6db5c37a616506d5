"""An index on a field never changes which events match, whatever happens to its files."""

import contextlib
import itertools
import json

import pytest

from harness import disk_faults, rack_restart
from harness.changes import save_and_merge_events
from harness.commands import BINARY_PATH
from harness.erasure import erase_shipments, list_files_with, make_secret_events, retract_events
from harness.events import make_event
from harness.operations import add_node_beside, run_operation
from harness.releases import get_previous_binary
from harness.single_shard import NODE_NAMES, list_entries, merge_insert_parts
from harness.upgrades import finalize_upgrade, replace_binary
from harness.waiting import wait_until
from harness.workload import compute_checksum

ORDER_COUNT = 50
REBUILD_MESSAGE = "rebuilding a damaged index"


class Orders:
    """Saves events whose references repeat across rounds, and checks queries on them."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.events = []
        self.rounds = itertools.count()

    def make_events(self, event_count=ORDER_COUNT):
        round_index = next(self.rounds)
        events = [
            make_event(
                f"S-{round_index % 3}-{index}",
                round_index * 1000 + index,
                references=[{"type": "po", "value": f"PO-{index}"}, {"value": round_index}],
            )
            for index in range(event_count)
        ]
        self.events += events
        return events

    def save_merged_round(self):
        self.cluster.get_api().save_events(self.make_events())
        merge_insert_parts(self.cluster, lambda: self.make_events(1))

    def query(self, where, node_name="node-0", **members):
        api = self.cluster.get_api(node_name)
        query = {"where": where, "consistency": "strong", **members}
        return api.run_query("/v1/query", query).parse_json()["events"]

    def assert_matches(self, node_names=NODE_NAMES):
        for name, value in itertools.product(node_names, ["PO-0", "PO-7", "PO-none", 1]):
            expected = [
                event
                for event in self.events
                if value in [reference["value"] for reference in event["references"]]
            ]
            assert self.query({"references.value": value}, name) == expected
            assert self.query({"references": {"match": {"value": value}}}, name) == expected


def list_index_files(cluster, node_name):
    return sorted(cluster.get_data_directory(node_name).glob("indexes/field-*/*"))


def add_index(cluster):
    return cluster.run_json_command("index", "add", "references.value", "--wait")


@pytest.fixture
def orders(new_cluster):
    new_cluster.bring_up("--shards", 1)
    orders = Orders(new_cluster)
    orders.save_merged_round()
    index = add_index(new_cluster)["indexes"][1]
    assert (index["state"], index["indexed_percent"]) == ("ready", 100)
    return orders


def test_index_spares_the_parts_without_a_match(orders):
    cluster = orders.cluster
    with cluster.pause_processes(*NODE_NAMES):
        for name in NODE_NAMES:
            for path in disk_faults.list_part_files(cluster.get_data_directory(name)):
                disk_faults.flip_bit(path, path.stat().st_size - 1)
    assert orders.query({"references.value": ["PO-none", "PO-other"]}) == []
    scan = json.dumps({"where": {"references.type": "none"}})
    headers = {"Content-Type": "application/json"}
    assert cluster.get_api().send_request("POST", "/v1/query", scan, headers).status_code == 503


def test_matches_survive_merges_and_a_split(orders):
    for _ in range(3):
        orders.save_merged_round()
    orders.cluster.get_api().save_events(orders.make_events())
    orders.assert_matches()
    latest_events = {
        event["shipment_id"]: event for event in orders.events if event["shipment_id"][-2:] == "-7"
    }
    found = orders.query({"references.value": "PO-7"}, source="latest")
    assert {event["shipment_id"]: event for event in found} == latest_events
    run_operation(orders.cluster, "shard", "split", 1)
    orders.assert_matches()


def test_new_replica_builds_the_index(orders):
    cluster = orders.cluster
    name = add_node_beside(cluster, "node-2")
    run_operation(cluster, "node", "replace", "node-2", name)
    orders.assert_matches([name])
    result = add_index(cluster)
    assert result["changed"] is False
    assert result["indexes"][1]["indexed_percent"] == 100


@pytest.mark.parametrize("file_index", [0, -1])
def test_damaged_index_is_rebuilt(orders, file_index):
    cluster = orders.cluster
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name in NODE_NAMES:
        disk_faults.flip_bit(list_index_files(cluster, name)[file_index], 20)
    cluster.bring_up()

    def has_noticed():
        orders.assert_matches(["node-0"])
        return any(REBUILD_MESSAGE in cluster.read_log(name) for name in NODE_NAMES)

    wait_until(has_noticed, "the report of the damage")
    add_index(cluster)
    orders.assert_matches()


def test_old_copy_of_an_index_hides_nothing(orders, tmp_path):
    cluster = orders.cluster
    directory = cluster.get_data_directory("node-0") / "indexes"
    with cluster.pause_processes("node-0"):
        disk_faults.copy_directory(directory, tmp_path / "indexes")
    cluster.wait_until_healthy()
    orders.save_merged_round()
    cluster.kill_processes("node-0")
    disk_faults.copy_directory(tmp_path / "indexes", directory)
    cluster.start_processes("node-0")
    cluster.wait_until_healthy()
    orders.assert_matches()


def test_drop_removes_the_files(orders):
    cluster = orders.cluster
    result = cluster.run_json_command("index", "drop", "references.value")
    assert result["changed"] and [row["field"] for row in result["indexes"]] == ["shipment_id"]
    wait_until(lambda: not list_index_files(cluster, "node-0"), "the removal of the files")
    orders.assert_matches()
    assert "had no index" in cluster.run_command("index", "drop", "references.value").stderr
    refusal = cluster.run_command("index", "add", "weight_kg", expected_exit_code=1)
    assert "only equality" in refusal.stderr


def test_index_needs_a_finalized_upgrade(new_cluster):
    new_cluster.bring_up("--shards", 1, "--binary", get_previous_binary())
    new_cluster.run_command("local", "upgrade", "--binary", BINARY_PATH)
    assert "finalize" in new_cluster.run_command("index", "add", "a", expected_exit_code=1).stderr


def test_directory_covers_the_history_only_after_a_rollback_is_impossible(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--binary", get_previous_binary())
    data = rack_restart.generate_parts(cluster, 300)

    def assert_timelines():
        for name, timeline in itertools.product(NODE_NAMES, data.timelines[0]):
            api = cluster.get_api(name)
            assert api.get_timeline(timeline[0]["shipment_id"])["events"] == timeline

    for binary_path in (BINARY_PATH, get_previous_binary(), BINARY_PATH):
        replace_binary(cluster, binary_path)
        assert_timelines()
        assert not list(cluster.directory.glob("*/data/indexes/*"))
    finalize_upgrade(cluster)

    def is_covered():
        assert_timelines()
        return cluster.run_json_command("index", "list")["indexes"][0]["indexed_percent"] == 100

    wait_until(is_covered, "the build of the shipment directory")
    assert_timelines()


def test_index_neither_finds_nor_keeps_an_erased_value(new_cluster):
    cluster, orders = new_cluster, Orders(new_cluster)
    cluster.bring_up("--shards", 1)
    erased_events, kept_events = make_secret_events(5), make_secret_events(5)
    save_and_merge_events(cluster, erased_events + kept_events)
    cluster.run_command("index", "add", "description", "--wait")
    where = {"description": [event["description"] for event in erased_events + kept_events]}
    assert len(orders.query(where)) == 10
    erase_shipments(cluster.get_api(), [erased_events[0]["shipment_id"]])
    assert orders.query(where) == kept_events
    cluster.run_command("erase", erased_events[0]["shipment_id"], "--wait")
    assert not list_files_with(cluster.directory, erased_events)
    for name in NODE_NAMES:
        assert list_index_files(cluster, name)
        assert orders.query(where, name) == kept_events


def test_purge_removes_the_hashes_of_erased_values(new_cluster):
    def compute_key(value):
        return compute_checksum(value.encode()) >> 16

    def count_nodes_with(value):
        """A run has its lowest key verbatim."""
        key_bytes = compute_key(value).to_bytes(8, "little")
        return sum(
            any(key_bytes in read_if_present(path) for path in list_index_files(cluster, name))
            for name in NODE_NAMES
        )

    def read_if_present(path):
        with contextlib.suppress(FileNotFoundError):
            return path.read_bytes()
        return b""

    cluster, orders = new_cluster, Orders(new_cluster)
    cluster.bring_up("--shards", 1)
    values = sorted((f"phone-{index}" for index in range(6)), key=compute_key)
    # The retracted event's shipment keeps others, on this day and on the next.
    shipments = [("A", 0), ("B", 1), ("A", 2), ("C", 3), ("A", 86_400), ("D", 2 * 86_400)]
    events = [
        make_event(shipment_id, seconds, customer_id=value)
        for (shipment_id, seconds), value in zip(shipments, values, strict=True)
    ]
    save_and_merge_events(cluster, events)
    cluster.run_command("index", "add", "customer_id", "--wait")
    retract_events(cluster.get_api(), events[:1])
    for index, shipment_id in enumerate(["none", "B"]):
        assert count_nodes_with(values[index]) == 3
        cluster.run_command("erase", shipment_id, "--wait")
        assert count_nodes_with(values[index]) == 0
        for name in NODE_NAMES:
            assert orders.query({"customer_id": values}, name) == events[index + 1 :]
        wait_until(lambda index=index: count_nodes_with(values[index + 1]) == 3, "the next key")
    assert count_nodes_with(values[0]) == 0
    for name in NODE_NAMES:
        assert orders.query({"customer_id": values}, name) == events[2:]


def test_purge_rewrites_an_index_after_a_replica_has_come_and_left(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 2)
    events = [make_event(f"S{index}", customer_id=f"phone-{index}") for index in range(40)]
    save_and_merge_events(cluster, events)
    cluster.run_command("index", "add", "customer_id", "--wait")
    cluster.run_command("erase", "none", "--wait")
    name = cluster.list_replica_nodes(0)[0]
    flags = "--shard", cluster.get_status()["shards"][1]["id"], "--node", name
    for action in "add", "remove":
        run_operation(cluster, "replica", action, *flags)
    runs = {path for path in list_index_files(cluster, name) if path.suffix == ".run"}
    cluster.run_command("erase", "none", "--wait")
    assert runs and runs.isdisjoint(list_index_files(cluster, name))


def test_build_heals_a_damaged_part(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    orders = Orders(cluster)
    cluster.get_api().save_events(orders.make_events(20_000))
    merge_insert_parts(cluster, lambda: orders.make_events(1))

    def find_largest_part():
        paths = disk_faults.list_part_files(cluster.get_data_directory("node-0"))
        return max(paths, key=lambda path: path.stat().st_size, default=None)

    path = wait_until(find_largest_part, "a part file")
    disk_faults.flip_bit(path, path.stat().st_size // 3)
    [_, index] = add_index(cluster)["indexes"]
    assert (index["state"], index["errors"]) == ("ready", [])
    assert [entry["reason"] for entry in list_entries(cluster)] == ["corrupt"]
