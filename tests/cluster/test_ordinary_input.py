"""Common spellings give the same event, and a mistake leaves a trace."""

import json

import pytest

from harness.commands import run_waybill
from harness.events import decode_ndjson, encode_ndjson, make_event, make_shipment_id
from harness.waiting import wait_until


@pytest.mark.parametrize(
    "variant",
    [
        {"customer_id": 42},
        {"event_id": 7.0, "facility": 12},
        {"latitude": "52.1", "weight_kg": "2.5"},
        {"event_time": "2026-03-02T19:04Z"},
        {"event_time": "2026-03-02 20:04+01:00"},
        {"event_time": "2026-03-02 19:04:00 UTC"},
        {"event_time": "2026-03-02 19:04 GMT"},
        {"event_time": "2026-03-02 14:04:00 -0500"},
        {"event_time": "2026-03-02 19:04:00.0 +0000 UTC"},
        {"event_time": "2026-03-02T19:04:00,000Z"},
        {"event_time": "2026-03-02 20:04"},
    ],
)
def test_variant_is_the_same_event(api, variant):
    event = {
        **{"shipment_id": make_shipment_id(), "event_time": "2026-03-02T19:04:00.000000Z"},
        **{"event_id": "7", "customer_id": "42", "facility": "12"},
        **{"latitude": 52.1, "weight_kg": 2.5},
    }
    assert api.save_events([event | variant], timezone="Europe/Berlin")["inserted"] == 1
    assert api.save_events([event])["duplicates"] == 1
    assert api.get_timeline(event["shipment_id"])["events"] == [event]


@pytest.mark.parametrize(
    ("variant", "message"),
    [
        ({"customer_id": 1e22}, "without an exponent"),
        ({"weight_kg": "1.250"}, "without quotes"),
        ({"latitude": "52,1"}, "expected a number"),
        ({"event_time": "2026-03-02"}, "not a valid timestamp"),
        ({"event_time": "2026-03-02 19:04 CST"}, "not a valid timestamp"),
        ({"event_time": "2026-03-02 19:04 01"}, "not a valid timestamp"),
        ({"event_time": "2026-03-02 19:04.5Z"}, "not a valid timestamp"),
        ({"event_time": "2026-03-02 19:04"}, "has no time zone"),
    ],
)
def test_ambiguous_value_is_refused(api, variant, message):
    assert message in api.post_events([make_event("S") | variant]).parse_error(400)["message"]


def test_date_as_a_bound_is_the_start_of_its_day(api):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, offset) for offset in (-3601, -1, 0, 86400)]
    api.save_events(events)
    bounds = {"from": "2026-03-05", "to": "2026-03-06"}
    assert api.get_timeline(shipment_id, **bounds)["events"] == events[2:3]
    assert api.get_timeline(shipment_id, **bounds, timezone="CET")["events"] == events[1:3]
    assert api.get_timeline(shipment_id, to="2026-03-05 00:00 UTC")["events"] == events[:2]
    flags = "--from=2026-03-06", "--consistency=strong", "--endpoint", api.url
    assert decode_ndjson(run_waybill("export", *flags).stdout) == events[3:]


@pytest.mark.parametrize(
    ("media_type", "template"),
    [
        ("application/jsonl", '{"shipment_id": "ID", "event_time": "TIME"}\n'),
        ("Application/X-JSONLines", '{"shipment_id": "ID", "event_time": "TIME"}\n'),
        ("text/tab-separated-values", "shipment_id\tevent_time\nID\tTIME\n"),
        ("text/csv", ",shipment_id,event_time\n0,ID,TIME\n"),
        ("text/csv", '"","shipment_id","event_time"\n"1","ID","TIME"\n'),
    ],
)
def test_media_type_or_index_column_of_another_tool(api, media_type, template):
    event = {"shipment_id": make_shipment_id(), "event_time": "2026-03-02T19:04:00.000000Z"}
    text = template.replace("ID", event["shipment_id"]).replace("TIME", event["event_time"])
    api.post_body(text.encode(), media_type).parse_json()
    assert api.get_timeline(event["shipment_id"])["events"] == [event]


@pytest.mark.parametrize(
    ("contents", "name"),
    [(b"PAR1\x15\x04\x15\xf0", "Parquet"), (b"Obj\x01\x04", "Avro"), (b"<?xml version", "XML")],
)
def test_unsupported_format_is_named(api, tmp_path, contents, name):
    (tmp_path / "input").write_bytes(contents)
    result = run_waybill("ingest", tmp_path / "input", "--dry-run", expected_exit_code=1)
    assert name in result.stderr and name in api.post_body(contents).parse_error(400)["message"]


def test_invalid_events_are_logged_without_their_values(shared_cluster, api):
    events = [make_event(make_shipment_id()), make_event("S", longitude="secret")]
    api.save_events(events, on_invalid="report")
    for text in ("rejected invalid events", "longitude"):
        wait_until(lambda text=text: text in shared_cluster.read_log("node-0"), text)
    other_api = shared_cluster.get_api("node-1")
    other_api.post_body(encode_ndjson(events)).parse_error(400)
    wait_until(lambda: "longitude" in shared_cluster.read_log("node-1"), "the refusal")
    assert "secret" not in shared_cluster.read_log("node-0") + shared_cluster.read_log("node-1")


def test_query_is_audited(shared_cluster):
    shared_cluster.get_api("node-2").count_events()
    wait_until(lambda: "query request" in shared_cluster.read_log("node-2"), "the audit line")


@pytest.mark.parametrize(
    ("query", "name"),
    [
        ({"where": {"stauts": "exception"}}, "stauts"),
        ({"aggregates": ["count:distinct:shipment_id"]}, "distinct:shipment_id"),
        ({"group_by": ["dok"], "where": {"dock": 7}}, "dok"),
        ({"where": {"dock": 8, "status": "lost"}}, None),
    ],
)
def test_misspelt_field_gets_a_warning(api, query, name):
    token = api.save_events([make_event(make_shipment_id(), 60, dock=7)])["token"]
    warnings = api.run_query("/v1/query", query, token=token).parse_json().get("warnings", [])
    assert [json.dumps(name) in warning for warning in warnings] == ([True] if name else [])


def test_command_prints_the_warning(api):
    token = api.save_events([make_event(make_shipment_id())])["token"]
    result = run_waybill("query", "--where=stauts=lost", "--token", token, "--endpoint", api.url)
    assert 'has the field "stauts"' in result.stderr
