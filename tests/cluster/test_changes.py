"""The change feed has each stored event once, and a shipment's events in commit order."""

import concurrent.futures

import pytest

from harness.changes import Consumer, list_events, save_and_merge_events
from harness.cluster import reserve_cluster
from harness.events import make_batch, make_event, make_shipment_id, sort_events
from harness.operations import list_shard_ids, run_operation
from harness.retention import save_merged_events
from harness.snapshots import recover_cluster, restore_snapshot, save_snapshot
from harness.tie_order import BATCHES, accept_loss_of_all_parts, assert_order
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release


def start_consumer(api, **parameters):
    consumer = Consumer(api, "now", **parameters)
    assert consumer.read_page() == []
    return consumer


@pytest.mark.parametrize("limit", [1, 7, 10_000])
def test_shipment_has_its_commit_order_and_no_resend(api, limit):
    consumer = start_consumer(api, limit=limit)
    shipment_id = make_shipment_id()
    ties = [make_event(shipment_id, 5, status=f"step-{index}") for index in range(12)]
    late_event = make_event(shipment_id, -400 * 86_400)
    other_events = make_batch(20)
    for batch in ties + other_events, [ties[3], late_event], other_events:
        api.save_events(batch)
    events = list_events(consumer.read_all())
    assert sort_events(events) == sort_events([*ties, late_event, *other_events])
    assert [event for event in events if event["shipment_id"] == shipment_id] == [*ties, late_event]
    assert [event for event in consumer.list_events() if event in ties] == ties


def test_cursor_repeats_its_changes_on_any_node_after_a_merge(shared_cluster):
    consumer = start_consumer(shared_cluster.get_api())
    position, events = consumer.position, make_batch(300)
    save_and_merge_events(shared_cluster, events)
    for name in shared_cluster.list_processes("node"):
        consumer = Consumer(shared_cluster.get_api(name), limit=40)
        consumer.position = position
        own_events = [event for event in list_events(consumer.read_all()) if event in events]
        assert sort_events(own_events) == sort_events(events)


def test_partitions_divide_the_shipments(api):
    consumers = [start_consumer(api, partition=f"{index}/3") for index in range(3)]
    events = make_batch(300)
    api.save_events(events)
    for consumer in consumers:
        consumer.parameters = {}  # The cursor keeps its partition.
    shares = [list_events(consumer.read_all()) for consumer in consumers]
    assert all(shares)
    assert sort_events(event for share in shares for event in share) == sort_events(events)
    assert "partition" in consumers[0].request_page(partition="1/3").parse_error(400)["message"]


def test_wait_ends_at_the_first_change(api):
    consumer, events = start_consumer(api), make_batch(1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        page = executor.submit(consumer.read_page, wait_ms=30_000)
        api.save_events(events)
        assert list_events(page.result()) == events


def test_bad_parameters_are_refused(api):
    cursor = start_consumer(api).position["cursor"]
    for parameters in (
        {},
        {"start": "now", "cursor": cursor},
        {"start": "yesterday"},
        {"start": "now", "limit": 0},
        {"start": "now", "wait_ms": 30_001},
        {"start": "now", "partition": "2/2"},
        *({"cursor": cursor[:size]} for size in range(0, len(cursor) - 1, 3)),
    ):
        api.get_response("/v1/changes", **parameters).parse_error(400)


def test_cursor_outlives_a_split_a_shard_merge_and_a_failover(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    consumer = Consumer(api, limit=50)

    def write_and_read_a_page():
        api.save_events(make_batch(200))
        assert consumer.read_page(wait_ms=5000)

    write_and_read_a_page()
    run_operation(cluster, "shard", "split", 1)
    write_and_read_a_page()
    run_operation(cluster, "shard", "merge", *list_shard_ids(cluster))
    write_and_read_a_page()
    cluster.kill_processes("node-0")
    api = consumer.api = cluster.get_api("node-1")
    write_and_read_a_page()
    consumer.assert_equal_to_export()
    assert len(consumer.changes) == 800


@pytest.mark.parametrize("fault", ["recover", "rollback", "accepted_loss"])
def test_cursor_of_another_history_is_gone(new_cluster, tmp_path, fault):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    if fault == "rollback":
        save_snapshot(cluster, tmp_path)
    save_merged_events(cluster, make_batch(20))
    consumer = Consumer(cluster.get_api())
    assert len(consumer.read_all()) == 20
    if fault == "recover":
        recover_cluster(cluster)
    elif fault == "rollback":
        restore_snapshot(cluster, tmp_path, should_recover=False)
    else:
        accept_loss_of_all_parts(cluster)
    assert consumer.request_page().parse_error(410)["code"] == "gone"
    for _ in range(100):  # The log reaches the index of the cursor again.
        cluster.get_api().save_events(make_batch(1))
    assert consumer.request_page().parse_error(410)["code"] == "gone"
    cursor_path = tmp_path / "cursor"
    cursor_path.write_text(consumer.position["cursor"] + "\n")
    result = cluster.run_command("changes", "--cursor-file", cursor_path, expected_exit_code=1)
    assert f"delete {cursor_path}" in result.stderr
    Consumer(cluster.get_api()).assert_equal_to_export()


def test_feed_needs_the_finalize_and_then_has_the_older_events(new_cluster):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    save_merged_events(cluster, make_batch(20))
    replace_binary(cluster)
    consumer = Consumer(cluster.get_api(), limit=7)
    assert "finalize" in consumer.request_page().parse_error(400)["message"]
    finalize_upgrade(cluster)
    assert consumer.read_page()
    cluster.get_api().save_events(make_batch(20))
    consumer.assert_equal_to_export()


def test_restore_that_moves_a_tie_sends_a_reorder(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.get_api().save_events(BATCHES[0] + BATCHES[1])
    run_operation(cluster, "backup", tmp_path / "backups")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 2)
        target.get_api().save_events(BATCHES[1] + BATCHES[0])
        consumer = Consumer(target.get_api())
        consumer.assert_equal_to_export()
        run_operation(target, "restore", tmp_path / "backups")
        assert_order(target)
        assert {change["type"] for change in consumer.read_all()} == {"reorder"}
        consumer.assert_equal_to_export()
        Consumer(target.get_api()).assert_equal_to_export()
