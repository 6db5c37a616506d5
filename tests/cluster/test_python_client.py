"""The Python client, against a cluster and against scripted failures."""

import concurrent.futures
import copy
import datetime
import decimal
import enum
import json
import random
import socket
import threading
import urllib.parse

import pytest

from harness.commands import run_tool
from harness.events import (
    START_TIME,
    decode_ndjson,
    make_batch,
    make_event,
    make_shipment_id,
    make_timeline,
    sort_events,
)
from harness.mock_server import format_response, serve_responses
from harness.python_client import install_client, needs_data_python, waybill
from harness.recorded_load import record_load
from harness.waiting import TIMEOUT_SECONDS, wait_until


@pytest.fixture
def client(api):
    with waybill.Client([api.url]) as client:
        yield client


def format_json(status_code=200, **members):
    return format_response(json.dumps(members), status_code)


def name_cluster(response, cluster_id="a"):
    header = f"\r\nWaybill-Cluster: {cluster_id}\r\n" if cluster_id else "\r\n"
    return response.replace(b"\r\n", header.encode(), 1)


def parse_parameters(target):
    return dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(target).query))


def test_reads_follow_cursors_and_see_the_writes(client):
    events = make_timeline(10_500)
    shipment_id = events[0]["shipment_id"]
    result = client.write_events(iter(events + events[:3]))
    assert (result.inserted, result.duplicates, result.token) == (len(events), 3, client.token)
    assert client.get_timeline(shipment_id, consistency="stale") == events
    assert client.get_timeline(shipment_id, order="desc", limit=10_001) == events[::-1][:10_001]
    second_time = START_TIME + datetime.timedelta(seconds=1)
    assert client.get_timeline(shipment_id, from_=START_TIME.date(), to=second_time) == events[:1]
    where = {"shipment_id": shipment_id}
    assert list(client.query(where)) == events
    assert list(client.query(where, source="latest")) == events[-1:]
    assert list(client.query(where, group_by=["status"])) == [
        {"status": "in_transit", "count": len(events)}
    ]
    unknown_ids = [f"unknown/{index}" for index in range(1200)]
    latest = client.get_latest([*unknown_ids, shipment_id])
    assert latest == dict.fromkeys(unknown_ids) | {shipment_id: events[-1]}
    with pytest.warns(UserWarning, match="stauts"):
        assert list(client.query({"stauts": "lost"})) == []


def test_equal_times_keep_their_order_across_batches(client):
    shipment_id = "ä /?%" + make_shipment_id()
    events = [make_event(shipment_id, sequence=index) for index in range(20)]
    client.write_events(events, batch_size=3)
    assert client.get_timeline(shipment_id) == events


def test_times_and_decimals_are_written_exactly(api, client):
    event = {"shipment_id": make_shipment_id(), "event_time": START_TIME}
    client.write_events([event | {"prices": [decimal.Decimal("0.10000000000000000001")]}])
    response = api.get_response(f"/v1/shipments/{event['shipment_id']}/events", token=client.token)
    assert b'"2026-03-05T00:00:00.000000Z","prices":[0.10000000000000000001]' in response.body


def test_numbers_are_read_exactly(client):
    exact_numbers = [
        decimal.Decimal(100) / 3,
        decimal.Decimal("1e400"),
        decimal.Decimal("7" * 5000),
    ]
    event = make_event(make_shipment_id(), latitude=-0.0, size=0.1, numbers=exact_numbers)
    client.write_events([event])
    timeline = client.get_timeline(event["shipment_id"])
    assert [decimal.Decimal(str(number)) for number in timeline[0]["numbers"]] == exact_numbers
    assert client.write_events(copy.deepcopy(timeline)).duplicates == 1
    share = timeline[0]["numbers"][0]
    assert json.dumps([share, share * 1.5]) == "[33.333333333333336, 50.0]"


def test_missing_value_is_absent_and_an_unknown_one_is_rejected(client):
    class MissingTime(datetime.datetime):  # As pandas.NaT.
        def __ne__(self, _other):
            return True

    events = make_batch(3)
    missing_values = {"eta": MissingTime(2026, 1, 1), "city": float("nan")}
    result = client.write_events(
        [events[0] | missing_values, events[1] | {"size": float("inf")}, events[2] | {"a": {1}}],
        on_invalid="report",
    )
    assert [entry.index for entry in result.rejected] == [1, 2]
    assert client.get_timeline(events[0]["shipment_id"]) == events[:1]


def test_field_names_do_not_depend_on_the_values(client):
    field = enum.Enum("Field", {"DOCK": "dock"}, type=str).DOCK
    [event] = make_batch(1)
    for size in 1.5, decimal.Decimal("1.5"):
        client.write_events([event | {field: "a", True: "b", None: "c", 7: "d", "size": size}])
    expected_fields = {"dock": "a", "true": "b", "null": "c", "7": "d", "size": 1.5}
    assert client.get_timeline(event["shipment_id"]) == [event | expected_fields]


def test_invalid_event_is_named_by_its_index(client):
    events = make_batch(5)
    events[3]["weight_kg"] = "heavy"
    with pytest.raises(waybill.WaybillError, match=r'^event 3: field "weight_kg"') as error:
        client.write_events(events, batch_size=2)
    assert (error.value.code, error.value.is_retryable) == ("invalid_argument", False)
    result = client.write_events(events, batch_size=2, on_invalid="report")
    assert (result.inserted, result.duplicates) == (2, 2)
    assert [(entry.index, entry.field) for entry in result.rejected] == [(3, "weight_kg")]


def test_misuse_is_refused(client):
    for call in (
        lambda: waybill.Client([]),
        lambda: waybill.Client("localhost:20000"),
        lambda: waybill.Client("http://waybill.example", "key"),
        lambda: client.write_events(make_event("S")),
        lambda: client.write_events([make_event("S", weight_kg=float("inf"))]),
        lambda: list(client.query({"weight_kg": {"gte": float("nan")}})),
        lambda: client.erase_shipments(b"S1"),
        lambda: client.get_latest("S1"),
    ):
        with pytest.raises((TypeError, ValueError)):
            call()


def test_column_names_of_a_table_are_not_erased(client):
    class DataFrame:
        columns = ("shipment_id",)

        def __iter__(self):
            return iter(self.columns)

    with pytest.raises(TypeError, match="pass its id column"):
        client.erase_shipments(DataFrame())


def test_only_unsaved_events_are_sent_again():
    events, bodies = make_batch(4), []
    error = {"message": "no quorum", "retryable": True}
    rejected = [{"index": 0, "line": 1, "field": None, "message": "line 1: bad"}]
    counts = {"inserted": 1, "duplicates": 0, "token": "b", "rejected": rejected}
    responses = [
        format_response("<html>", 502),
        format_json(503, error=error, **counts, unsaved=[1, 3]),
        format_response("<html>", 413),
        format_json(inserted=1, duplicates=0, token="a"),
        format_json(inserted=0, duplicates=1, token="a"),
    ]

    def handle_request(_target, body):
        bodies.append(decode_ndjson(body.decode()))
        return responses.pop(0)

    with serve_responses(handle_request) as url:
        result = waybill.Client(url, discover_nodes=False).write_events(events, on_invalid="report")
    assert bodies == [events, events, events[1::2], events[1:2], events[3:]]
    assert result == waybill.WriteResult(2, 1, 1, [waybill.Rejection(0, None, "event 0: bad")], "b")


def test_retries_end_at_the_timeout_or_a_final_error():
    for is_retryable in (True, False):
        targets = []

        def handle_request(target, _body, targets=targets, is_retryable=is_retryable):
            targets.append(target)
            return format_json(503, error={"message": "cause", "retryable": is_retryable})

        with serve_responses(handle_request) as url, pytest.raises(waybill.WaybillError) as error:
            timeout = 1 if is_retryable else TIMEOUT_SECONDS
            waybill.Client(url, timeout=timeout, discover_nodes=False).get_timeline("S")
        assert (str(error.value), error.value.is_retryable) == ("cause", is_retryable)
        assert is_retryable or len(targets) == 1


def test_lookup_goes_to_the_owner_of_its_hash_or_else_to_the_endpoint():
    def handle_request(name, target):
        if target == "/v1/routing":
            return name_cluster(format_json(hash="xxh3_64", ranges=[hash_range]))
        return name_cluster(format_json(events=[{"node": name}]))

    with (
        socket.socket() as closed_port,
        serve_responses(lambda target, _body: handle_request("endpoint", target)) as url,
        serve_responses(lambda target, _body: handle_request("owner", target)) as owner_url,
    ):
        closed_port.bind(("127.0.0.1", 0))
        urls = [owner_url, "http://{}:{}".format(*closed_port.getsockname())]
        hash_range = {"first": "0" * 16, "last": "f" * 16, "lookup_urls": urls}
        client = waybill.Client(url)
        # XXH3-64 gives 0x78af5f94892f3950 for "abc", and 0xe6c632b61e964e1f for "a".
        assert [client.get_timeline("abc") for _ in range(10)] == [[{"node": "owner"}]] * 10
        assert client.get_timeline("a") == [{"node": "endpoint"}]


@pytest.mark.parametrize(("cluster_id", "status_code"), [("b", 200), (None, 200), (None, 401)])
def test_discovered_address_must_prove_its_cluster(cluster_id, status_code):
    def handle_request(target, _body):
        if target == "/v1/routing":
            hash_range = {"first": "0" * 16, "last": "f" * 16, "lookup_urls": [foreign_url]}
            return name_cluster(format_json(hash="xxh3_64", ranges=[hash_range]))
        return name_cluster(format_json(inserted=1, duplicates=0, token="a"))

    counts = format_json(status_code, inserted=1, duplicates=0, token="b")
    with (
        serve_responses(handle_request) as url,
        serve_responses(lambda _target, _body: name_cluster(counts, cluster_id)) as foreign_url,
    ):
        assert waybill.Client(url).write_events(make_batch(1)).token == "a"


def test_year_zero_has_a_parquet_time():
    times = "0000-12-31T23:00:00.000000Z", "0001-01-01T00:00:00.000000Z"
    first_time, second_time = map(waybill.export._parse_microseconds, times)
    assert second_time - first_time == 3600 * 10**6


def test_broken_export_resumes_within_equal_times(api, client):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, 1e6 + index // 3, sequence=index) for index in range(7)]
    client.write_events(events)
    cursors = []

    def handle_request(target, _body):
        parameters = parse_parameters(target)
        cursors.append(parameters.get("cursor"))
        response = api.send_request("GET", "/v1/export", **parameters)
        lines = response.body.splitlines(keepends=True)
        body = b"\t".join(lines[:4]) + lines[4][:20] if len(lines) > 4 else response.body + b"\t\r"
        cursor_format = response.headers["Waybill-Cursor-Format"]
        return f"HTTP/1.1 200 -\r\nWaybill-Cursor-Format: {cursor_format}\r\n\r\n".encode() + body

    with serve_responses(handle_request) as url:
        session = waybill.session.Session(url, None, None, TIMEOUT_SECONDS, should_discover=False)
        parameters = {"from": events[0]["event_time"], "token": client.token}
        request = waybill.connections.Request("GET", "/v1/export", parameters)
        assert list(waybill.export.stream_events(session, request)) == events
    assert len(cursors) == 2


def test_feed_continues_from_its_cursor_file(client, tmp_path):
    events, options = make_timeline(1500), {"cursor_file": tmp_path / "cursor"}
    changes = client.follow_changes(start="now", **options)
    client.write_events(events[:-1])
    assert [next(changes)["event"] for _ in events[:-1]] == events[:-1]
    client.write_events(events[-1:])
    assert next(changes)["event"] == events[-1]
    changes.close()  # Before the last change is processed.
    for expected_events in events[-1:], []:
        changes = client.follow_changes(follow=False, **options)
        assert [change["event"] for change in changes] == expected_events


def test_partitions_of_the_feed_have_each_event_once(client):
    feeds = [client.follow_changes(start="now", partition=(n, 2), follow=False) for n in (0, 1)]
    events = make_batch(40)
    client.write_events(events)
    parts = [[change["event"] for change in feed] for feed in feeds]
    assert all(parts) and sort_events(parts[0] + parts[1]) == sort_events(events)


def test_erasure_covers_later_events_and_spares_an_earlier_use(client):
    events = make_timeline(2)
    shipment_id = events[0]["shipment_id"]
    planned_event = events[1] | {"event_time": "2199-01-01T00:00:00Z", "latitude": -0.0}
    client.write_events([*events, planned_event | {"size": decimal.Decimal("0.10000000000000001")}])
    end_times = client.erase_shipments([shipment_id], from_=events[1]["event_time"], wait=True)
    assert list(end_times) == [shipment_id]
    assert client.get_timeline(shipment_id) == events[:1]
    assert client.write_events(events).erased == 1


@needs_data_python
def test_installed_client_exports_parquet_from_a_secured_cluster(new_cluster, tmp_path):
    new_cluster.bring_up("--shards=1", "--secure")
    api = new_cluster.get_api()
    events = [make_event("S1", weight_kg=2), make_event("S1", status="b", dock={"size": 0.1})]
    ingest_key = new_cluster.create_key("ingest")["key"]
    with waybill.Client(api.url, ingest_key, ca_file=new_cluster.ca_path) as client:
        client.write_events(events)
    with pytest.raises(waybill.WaybillError, match="CERTIFICATE_VERIFY_FAILED"):
        waybill.Client(api.url, ingest_key).write_events(events)
    script = """
import json, sys, pyarrow.parquet, waybill
client = waybill.Client(*sys.argv[1:3], ca_file=sys.argv[3])
assert client.export_parquet("empty", to="2000-01-01") == 0
assert sum(client.export_parquet("part", partition=(n, 2), consistency="strong") for n in (0, 1)) == 2
assert client.export_parquet("events", consistency="strong") == 2
for row in pyarrow.parquet.read_table("events").to_pylist():
    print(json.dumps({name: value for name, value in row.items() if value is not None}, default=str))
"""  # noqa: E501
    arguments = "-c", script, api.url, api.api_key, new_cluster.ca_path
    output = run_tool(install_client(tmp_path) / "python", *arguments, cwd=tmp_path)
    common = {"shipment_id": "S1", "event_time": "2026-03-05 00:00:00+00:00"}
    assert decode_ndjson(output) == [
        common | {"sequence": 0, "status": "in_transit", "weight_kg": 2},
        common | {"sequence": 1, "status": "b", "extra_fields": '{"dock":{"size":0.1}}'},
    ]


def test_no_call_fails_while_nodes_die_and_pause(cluster):
    client = waybill.Client([cluster.get_api(name).url for name in ("node-0", "node-1")])
    stop_event, round_counts = threading.Event(), [0] * 4

    def run_rounds(index):
        rng = random.Random(index)
        while not stop_event.wait(0.02):
            timelines = [make_timeline(rng.randint(1, 5)) for _ in range(4)]
            events = [event for timeline in timelines for event in timeline]
            result = client.write_events(events)
            assert result.inserted + result.uncertain_duplicates == len(events)
            ids = [timeline[0]["shipment_id"] for timeline in timelines]
            assert client.get_timeline(ids[0]) == timelines[0]
            assert list(client.get_latest(ids).values()) == [each[-1] for each in timelines]
            round_counts[index] += 1

    def wait_for_rounds():
        goals = [count + 3 for count in round_counts]
        wait_until(
            lambda: (
                any(future.done() for future in futures)
                or all(count >= goal for count, goal in zip(round_counts, goals, strict=True))
            ),
            "three rounds of each thread",
        )

    with (
        record_load(cluster, has_other_events=True),
        concurrent.futures.ThreadPoolExecutor(len(round_counts)) as executor,
    ):
        futures = [executor.submit(run_rounds, index) for index in range(len(round_counts))]
        try:
            wait_for_rounds()
            cluster.kill_processes("node-0", "node-3")
            wait_for_rounds()
            cluster.start_processes("node-0", "node-3")
            cluster.wait_until_healthy()
            with cluster.pause_processes("node-1"):
                wait_for_rounds()
            names = cluster.list_replica_nodes(0)[:2]
            cluster.kill_processes(*names)
            cluster.start_processes(*names)
            wait_for_rounds()
        finally:
            stop_event.set()
        for future in futures:
            future.result()
