"""A mirror's export equals its source's, line for line."""

import datetime
import json
import signal
import time

import pytest

from harness.change_load import record_changes
from harness.changes import Consumer
from harness.clocks import WRONG_CLOCK_PATH
from harness.cluster import reserve_cluster
from harness.commands import run_waybill, start_waybill
from harness.erasure import erase_shipments, retract_events
from harness.events import decode_ndjson, format_time, make_batch, make_event, make_shipment_id
from harness.local_times import count_shipment_events, create_other_tzdata
from harness.operations import list_shard_ids, run_operation
from harness.snapshots import recover_cluster
from harness.time_zones import SUMMER_TIME, post_local_time
from harness.waiting import wait_until

UNUSUAL_EVENTS = [
    make_event('a "quoted" / é id', 1, weight_kg=0.1, count=12345678901234567890123),
    make_event("escapes", 2, description="\x1d\u2028" * 80_000),
    make_event("nested", 3, path=json.loads("[" * 63 + "]" * 63), empty={}, Status="other"),
    make_event("extremes") | {"event_time": "9999-12-31T23:59:59.999999Z"},
]


@pytest.fixture
def source(new_cluster):
    new_cluster.bring_up("--shards", 2)
    return new_cluster


@pytest.fixture
def target(tmp_path):
    with reserve_cluster(tmp_path / "target") as cluster:
        cluster.bring_up("--shards", 1)
        yield cluster


def list_urls(cluster):
    return ",".join(cluster.get_api(name).url for name in cluster.list_processes("node"))


def build_command(source, target, cursor_path):
    endpoints = "--source", list_urls(source), "--endpoint", list_urls(target)
    return "mirror", *endpoints, "--cursor-file", cursor_path, "--json"


def mirror_once(source, target, cursor_path, **options):
    return run_waybill(*build_command(source, target, cursor_path), "--once", **options)


def read_export(cluster):
    response = cluster.get_api().get_response("/v1/export", consistency="strong")
    assert response.status_code == 200, response.body
    return response.body


def make_ties(count):
    shipment_id = make_shipment_id()
    return [make_event(shipment_id, description=str(index)) for index in range(count)]


def apply_changes(api, changes):
    return api.run_query("/v1/changes", {"changes": changes})


def test_failover_and_failback(source, target, tmp_path):
    source_api, target_api = source.get_api(), target.get_api()
    forward_path, backward_path = tmp_path / "forward", tmp_path / "backward"
    ties, batch = make_ties(20), make_batch(30)
    source_api.save_events(ties + batch + UNUSUAL_EVENTS)
    mirror_once(source, target, forward_path)
    retract_events(source_api, ties[:3])
    erase_shipments(source_api, [batch[0]["shipment_id"]], **{"from": format_time(0)})
    report = decode_ndjson(mirror_once(source, target, forward_path).stdout)[-1]
    assert report["changes"] == 4
    assert report["lag_ms"] >= 1000, "a page may lack the writes of the last second"
    assert read_export(target) == read_export(source)
    assert target_api.save_events(ties[:3] + batch[:1])["erased"] == 4
    logs = "".join(map(target.read_log, target.list_processes("node")))
    assert logs.count("applying an erasure") >= 4

    # The source fails before the mirror has these, and their producer sends them to the target.
    late_ties = make_ties(6)
    source_api.save_events(late_ties[:4])
    time.sleep(1)  # Only their clocks order the writes of two clusters, in steps of 16 ms.
    target_api.save_events(late_ties[:1:-1])
    retract_events(target_api, ties[3:4])
    consumer = Consumer(target_api)
    consumer.assert_equal_to_export()
    mirror_once(source, target, forward_path)
    mirror_once(target, source, backward_path)
    assert read_export(target) == read_export(source)
    timeline = target_api.get_timeline(late_ties[0]["shipment_id"])["events"]
    assert timeline == late_ties[:4] + late_ties[:3:-1]
    consumer.assert_equal_to_export()

    result = mirror_once(target, source, forward_path, expected_exit_code=1)
    assert "use another --cursor-file" in result.stderr
    result = mirror_once(target, target, forward_path, expected_exit_code=1)
    assert "but the source is cluster" in result.stderr


def test_reorder_changes_the_feed_and_every_read_at_once(api):
    consumer = Consumer(api, "now")
    consumer.read_page()
    ties = make_ties(3)
    shipment_id = ties[0]["shipment_id"]
    api.save_events(ties)
    first, _, last = consumer.read_all()
    reorder = {"type": "reorder", "shipment_id": shipment_id, "event_time": ties[2]["event_time"]}
    reorder |= {"event_digest": last["event_digest"], "order": f"{int(first['order'], 16) - 1:x}"}
    assert apply_changes(api, [reorder]).parse_json()["inserted"] == 1
    assert apply_changes(api, [reorder]).parse_json()["duplicates"] == 1
    assert consumer.read_all() == [reorder]
    expected_events = [ties[2], *ties[:2]]
    assert consumer.list_events() == expected_events
    assert api.get_timeline(shipment_id)["events"] == expected_events
    assert api.get_latest([shipment_id]) == {shipment_id: ties[1]}
    for source_name, events in ("events", expected_events), ("latest", ties[1:2]):
        query = {"where": {"shipment_id": shipment_id}, "source": source_name}
        response = api.run_query("/v1/query", query, consistency="strong")
        assert response.parse_json()["events"] == events


def test_invalid_page_changes_nothing(api):
    consumer = Consumer(api, "now")
    consumer.read_page()
    api.save_events(make_batch(1))
    [change] = consumer.read_all()
    erasure = {"type": "erase", "shipment_id": change["event"]["shipment_id"], "to": format_time(9)}
    retraction = {key: change["event"][key] for key in ("shipment_id", "event_time")}
    retraction |= {"type": "retract", "event_digest": change["event_digest"]}
    for invalid_change, cause in [
        (change | {"event": change["event"] | {"status": "edited"}}, "event_digest"),
        (change | {"order": "f" * 16}, '"order"'),
        (change | {"type": "upsert"}, "upsert"),
        ({"type": "event", "event": change["event"]}, "is missing"),
        (erasure | {"to": "2999-01-01T00:00:00Z"}, '"to"'),
        (erasure | {"from": format_time(9)}, '"from"'),
        (erasure | {"form": format_time(8)}, "form"),
        (retraction | {"to": format_time(8)}, "does not apply"),
    ]:
        assert cause in apply_changes(api, [erasure, invalid_change]).parse_error(400)["message"]
    apply_changes(api, [erasure] * 10_001).parse_error(413)
    assert consumer.read_all() == []


def test_mirror_keeps_its_target_whole(source, target, tmp_path):
    cursor_path = tmp_path / "cursor"
    source.get_api().save_events(make_batch(20))
    run_waybill(*build_command(source, target, cursor_path), "--once", "--partition=0/2")
    assert "partition" in mirror_once(source, target, cursor_path, expected_exit_code=1).stderr

    cursor_path.unlink()
    with start_waybill(tmp_path / "mirror", *build_command(source, target, cursor_path)) as mirror:
        wait_until(lambda: read_export(target) == read_export(source), "the copy")
        wait_until(cursor_path.exists, "the cursor file")
        cursor_path.unlink()
        wait_until(lambda: "oldest change" in mirror.read_stderr(), "the restart", 30)

    assert post_local_time(source.get_api(), SUMMER_TIME).parse_json()["inserted"] == 1
    wait_until(
        lambda: all(
            source.get_api(name).get_response("/v1/changes/offsets").parse_json()["periods"]
            for name in source.list_processes("node")
        ),
        "the offsets on each node",
    )
    mirror_once(source, target, cursor_path)
    target.run_command("local", "down")
    target.run_command("local", "up", environment=create_other_tzdata(tmp_path))
    post_local_time(target.get_api(), SUMMER_TIME)
    assert count_shipment_events(target, "a") == 1


def test_erasure_is_checked_against_the_time_of_the_cluster(new_cluster):
    new_cluster.bring_up("--shards", 1, environment={"LD_PRELOAD": WRONG_CLOCK_PATH})
    new_cluster.kill_processes("node-0")
    new_cluster.start_processes("node-0")
    end_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=399)
    erasure = {"type": "erase", "shipment_id": "S1", "to": f"{end_time:%Y-%m-%dT%H:%M:%SZ}"}
    assert apply_changes(new_cluster.get_api("node-0"), [erasure]).parse_json()["inserted"] == 1


def test_mirror_outlives_faults_on_both_sides(source, target, tmp_path):
    command = build_command(source, target, tmp_path / "cursor")
    with record_changes(source) as changes, start_waybill(tmp_path / "first", *command):
        for cluster in source, target:
            name = cluster.get_status()["shards"][0]["writer"]
            cluster.kill_processes(name)
            changes.wait_for_service()
            cluster.start_processes(name)
        run_operation(target, "shard", "split", list_shard_ids(target)[0])
    # The first mirror has been killed, and its cursor gets a 410.
    recover_cluster(source)
    with start_waybill(tmp_path / "second", *command) as mirror:
        source.get_api().save_events(make_batch(10))
        wait_until(lambda: read_export(target) == read_export(source), "equal exports")
        mirror.process.send_signal(signal.SIGTERM)
        mirror.wait_for_exit()
        assert "from the oldest change again" in mirror.read_stderr()
