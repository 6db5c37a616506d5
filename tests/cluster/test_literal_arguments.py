"""A command or a request acts on exactly what was given, or is refused."""

import json

import pytest

from harness.commands import run_waybill
from harness.erasure import request_erasure, retract_events
from harness.events import encode_ndjson, make_batch, make_event

INVALID_UTF8 = "\udcff"  # The byte 0xff in an argument.


def list_stored_ids(api, shipment_ids):
    return [name for name, event in api.get_latest(shipment_ids).items() if event]


def test_erase_takes_each_id_literally(api):
    erased_ids, other_ids = (
        ["[1001]", "[A,B]", "[]", "-C", "++", "A "],
        ["1001", "A", "B", "\ufffd"],
    )
    api.save_events([make_event(name) for name in erased_ids + other_ids], check_ids="false")
    flags = "--endpoint", api.url
    for arguments, exit_code, cause in [
        (["A", INVALID_UTF8], 1, "UTF-8"),
        (["A", "++"], 2, "must follow --"),
        (["A", ""], 1, "1 to 256 bytes"),
        (["A", "--from", "2026-01-01", "14:00", "--timezone=UTC"], 1, "rest of the time"),
        (["A", "\u2013to", "2026-01-01"], 1, "dash"),
        (["B", "A\r"], 1, "after --"),
        (["A", "--ca-file", "--to=2026-01-01"], 2, "expected a value"),
        (["A", "--from=", "2026-01-01"], 2, "empty"),
    ]:
        assert (
            cause in run_waybill("erase", *flags, *arguments, expected_exit_code=exit_code).stderr
        )
    run_waybill("erase", *erased_ids[:3], *flags, "--", *erased_ids[3:])
    assert sorted(list_stored_ids(api, erased_ids + other_ids)) == other_ids


def test_file_name_in_brackets_is_no_list(shared_cluster, api, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    events = make_batch(2)
    ids = [event["shipment_id"] for event in events]
    for name, event in zip(["[scans]", "scans"], events, strict=True):
        (tmp_path / name).write_text(encode_ndjson([event]))
    shared_cluster.run_command("ingest", "[scans]", "scans")
    shared_cluster.run_command("retract", "[scans]")
    assert list_stored_ids(api, ids) == ids[1:]


@pytest.mark.parametrize(
    "arguments",
    [
        ("keys", "create", "--role=read", "--fields", INVALID_UTF8),
        ("index", "add", INVALID_UTF8),
        ("restore", "/backups", "--shipment", INVALID_UTF8),
        ("query", "--where", f"city={INVALID_UTF8}"),
    ],
    ids=["fields", "index", "restore", "query"],
)
def test_invalid_utf8_is_not_replaced(api, arguments):
    assert "UTF-8" in run_waybill(*arguments, "--endpoint", api.url, expected_exit_code=1).stderr


@pytest.mark.parametrize(
    "arguments",
    [
        ("quarantine", "purge", "--all", "--node", ""),
        ("quarantine", "restore", ""),
        ("restore", "/backups", ""),
        ("accept-loss", "--shard=1", ""),
        ("verify", "--shard", ""),
    ],
    ids=" ".join,
)
def test_empty_argument_selects_no_default(shared_cluster, arguments):
    assert "empty" in shared_cluster.run_command(*arguments, expected_exit_code=2).stderr


def test_null_member_selects_no_default(api):
    [event] = make_batch(1)
    api.save_events([event])
    ids = [event["shipment_id"]]
    for name in "from", "to", "dry_run":
        assert name in request_erasure(api, ids, **{name: None}).parse_error(400)["message"]
    for path, members in [
        ("/v1/keys", {"role": "read", "where": None}),
        ("/v1/keys", {"role": "read", "fields": None}),
        ("/v1/operations", {"kind": "rebalance", "dry_run": None}),
        ("/v1/query", {"where": None}),
        ("/v1/query", {"where": {"weight_kg": {"gte": 1, "lt": None}}}),
    ]:
        assert "null" in api.run_query(path, members).parse_error(400)["message"]
    assert api.get_latest(ids, token=None) == {ids[0]: event}
    assert api.run_query("/v1/query", {"cursor": None}).status_code == 200


def test_parameter_must_be_utf8(api):
    response = api.run_query("/v1/indexes", {}, field=b"\xff\xfe")
    assert "UTF-8" in response.parse_error(400)["message"]


def test_ingest_does_not_call_an_erased_event_stored(shared_cluster, api):
    events = make_batch(3)
    api.save_events(events[:2])
    retract_events(api, events[:1])
    text = encode_ndjson(events)
    output = shared_cluster.run_command("ingest", "-", input_text=text).stdout
    assert "Saved 2 events: 1 new, 1 already stored.\nDid not store 1 event" in output
    result = json.loads(shared_cluster.run_command("ingest", "-", "--json", input_text=text).stdout)
    assert (result["duplicates"], result["erased"]) == (3, 1)
