"""A cursor carries the history and the version that it has read."""

import itertools
import time

from harness.api import build_timeline_path
from harness.changes import Consumer
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.erasure import retract_events
from harness.events import make_batch, make_event, make_shipment_id, make_timeline
from harness.operations import list_shard_ids, run_operation
from harness.releases import get_release_binary
from harness.snapshots import restore_snapshot, save_snapshot
from harness.waiting import wait_until

KINDS = ["timeline", "scan", "latest"]
RETRACTION_ROUND_COUNT = 18


def request_page(api, kind, **parameters):
    if kind == "timeline":
        return api.get_response(build_timeline_path("A"), limit=1, **parameters)
    source = "latest" if kind == "latest" else "events"
    return api.run_query("/v1/query", {"source": source, "limit": 1, **parameters})


def read_first_cursor(api, kind):
    return request_page(api, kind, consistency="strong").parse_json()["next_cursor"]


def save_paged_events(cluster):
    return cluster.get_api().save_events([make_event("A"), make_event("A", 1), make_event("B", 2)])


def test_page_cursor_of_a_rolled_back_history_is_refused(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 2)
    api = new_cluster.get_api()
    save_snapshot(new_cluster, tmp_path)
    save_paged_events(new_cluster)
    cursors = {kind: read_first_cursor(api, kind) for kind in KINDS}
    restore_snapshot(new_cluster, tmp_path, should_recover=False)
    last_index = max(cursor.lower().split("-")[1][16:32] for cursor in cursors.values())

    def pass_last_index():
        token = api.save_events(make_batch(1))["token"]
        return token[16:32] > last_index and token

    new_token = wait_until(pass_last_index, "a later log index")
    for (kind, cursor), token in itertools.product(cursors.items(), [{}, {"token": new_token}]):
        error = request_page(api, kind, cursor=cursor, **token).parse_error(400)
        assert "the cursor is from a history" in error["message"]


def test_pages_continue_between_release_4_0_and_this_one(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--binary", get_release_binary(4))
    save_paged_events(cluster)
    apis = [cluster.get_api(f"node-{index}") for index in range(3)]

    def restart_node(name, binary_path):
        cluster.run_command("local", "stop", name)
        cluster.run_command("local", "start", name, "--binary", binary_path)
        wait_until(cluster.get_api(name).is_ready, f"the readiness of {name}")

    def assert_pages_continue():
        for first_api, second_api, kind in itertools.product(apis, apis, KINDS):
            page = request_page(second_api, kind, cursor=read_first_cursor(first_api, kind))
            assert len(page.parse_json()["events"]) == 1
        consumer = Consumer(apis[0], limit=1)
        for api in itertools.islice(itertools.cycle(apis), 4):
            consumer.api = api
            consumer.read_page()
        assert len(consumer.changes) == 3

    restart_node("node-0", BINARY_PATH)
    restart_node("node-1", BINARY_PATH)
    assert_pages_continue()
    restart_node("node-2", BINARY_PATH)
    assert_pages_continue()
    cursors = {kind: read_first_cursor(apis[0], kind) for kind in KINDS}
    restart_node("node-0", get_release_binary(4))
    for kind, cursor in cursors.items():
        assert len(request_page(apis[0], kind, cursor=cursor).parse_json()["events"]) == 1
    assert_pages_continue()


def test_feed_cursor_outlives_a_retraction_that_a_replica_lacks(shared_cluster):
    apis = [shared_cluster.get_api(name) for name in shared_cluster.list_processes("node")]
    api_pairs = itertools.cycle(itertools.permutations(apis, 2))
    for api_pair in itertools.islice(api_pairs, RETRACTION_ROUND_COUNT):
        consumer = Consumer(apis[0], "now", limit=1)
        consumer.read_page()
        shipment_id = make_shipment_id()
        ties = [make_event(shipment_id, event_id=str(index)) for index in range(4)]
        apis[0].save_events(ties)
        assert consumer.read_page(wait_ms=5000)
        time.sleep(0.3)  # Every replica learns of the window's version.
        retract_events(apis[0], ties[1:2])
        for api in api_pair:
            consumer.api = api
            assert consumer.read_page()


def test_feed_cursor_outlives_the_merge_of_an_idle_shard_with_a_restored_one(new_cluster, tmp_path):
    events = make_timeline(1000)
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        source.get_api().save_events(events)
        run_operation(source, "backup", tmp_path / "backups")
    new_cluster.bring_up("--shards", 2)
    early_consumer = Consumer(new_cluster.get_api())
    early_consumer.read_all()
    run_operation(new_cluster, "restore", tmp_path / "backups")
    consumer = Consumer(new_cluster.get_api())
    assert len(consumer.read_all()) == len(events)
    run_operation(new_cluster, "shard", "merge", *list_shard_ids(new_cluster))
    assert consumer.read_all() == []
    early_consumer.request_page().parse_error(410)
