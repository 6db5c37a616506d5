"""`waybill ingest --mapping`, `--dry-run` and `--rejects`."""

import gzip
import json

import pytest

from harness.commands import REPOSITORY_ROOT, run_waybill, run_waybill_json
from harness.events import assert_stored_once, decode_ndjson, format_time, make_shipment_id
from harness.manual import read_code_blocks

EXAMPLES = REPOSITORY_ROOT / "packaging/examples/mappings"
# With --timezone America/Chicago: the time and status of each event, and the causes of rejections.
EXPECTED_RESULTS = {
    "ups.jsonl": (["03-05T17:19:07 D", "03-04T06:14:33 I", "03-02T14:30:15 M"], []),
    "edi214.csv": (
        ["03-02T20:35:00 AF", "03-03T02:15:44 X6", "03-06T13:52:12 X1"],
        ['"AT707" is "CT"', '"20260306" does not match time_format'],
    ),
    "aftership.jsonl": (
        ["03-02T10:22:41 InfoReceived", "03-05T22:45:00 InTransit", "03-09T14:40:00 InTransit"],
        ['"2026-03-12" is not a valid timestamp', "missing, null or empty"],
    ),
    "epcis.jsonl": (["03-02T06:41:09 packing", "03-02T15:20:00 shipping"], []),
    "easypost.jsonl": (["03-02T19:04:00 pre_transit", "03-03T13:31:00 in_transit"], []),
    "shippo.csv": (["03-02T16:45:00 PRE_TRANSIT", "03-04T11:03:00 TRANSIT"], []),
}
VARIANTS = {
    "crlf": lambda text: text.replace("\r\n", "\n").replace('"}\n', '"}\r\n').encode(),
    "blank_lines": lambda text: f"\n\n{text}\n\n".encode(),
    "byte_order_mark": lambda text: text.encode("utf-8-sig"),
    "utf16": lambda text: text.encode("utf-16"),
    "gzip": lambda text: gzip.compress(text.encode()),
    "no_last_line_end": lambda text: text.rstrip().encode(),
}


def list_example_flags(name):
    mapping_path = (EXAMPLES / name).with_suffix(".toml")
    return "--mapping", mapping_path, "--timezone=America/Chicago", "--on-invalid=report"


def map_text(tmp_path, mapping, text, *flags, **options):
    (tmp_path / "mapping.toml").write_text(mapping)
    arguments = "ingest", "-", "--dry-run", "--mapping", tmp_path / "mapping.toml", *flags
    return run_waybill(*arguments, input_text=text, **options)


@pytest.mark.parametrize("name", EXPECTED_RESULTS)
def test_example_stores_the_events_of_its_dry_run(api, name):
    arguments = "ingest", EXAMPLES / name, *list_example_flags(name)
    result = run_waybill(*arguments, "--dry-run")
    events = decode_ndjson(result.stdout)
    expected_events, causes = EXPECTED_RESULTS[name]
    summaries = [f"{event['event_time'][5:19]} {event['status']}" for event in events]
    assert summaries[: len(expected_events)] == expected_events
    assert result.stderr.count("rejected: ") == len(causes) and "warning" not in result.stderr
    assert all(cause in result.stderr for cause in causes)
    summary = run_waybill_json(*arguments, "--endpoint", api.url)
    distinct_events = decode_ndjson("".join(set(result.stdout.splitlines(keepends=True))))
    assert (summary["inserted"], summary["rejected_count"]) == (len(distinct_events), len(causes))
    exported = run_waybill("export", "--consistency=strong", "--endpoint", api.url).stdout
    assert_stored_once(decode_ndjson(exported), distinct_events)


@pytest.mark.parametrize("name", EXPECTED_RESULTS)
def test_variants_of_an_example_give_its_events(tmp_path, name):
    flags = "--dry-run", *list_example_flags(name)
    text = (EXAMPLES / name).read_text("utf-8-sig")
    paths = [tmp_path / variant for variant in VARIANTS]
    for path in paths:
        path.write_bytes(VARIANTS[path.name](text))
    expected_output = run_waybill("ingest", EXAMPLES / name, *flags).stdout
    assert run_waybill("ingest", *paths, *flags).stdout == expected_output * len(paths)


def test_webhook_stores_its_valid_events_and_saves_the_payload_of_an_invalid_one(api, tmp_path):
    shipment_id, rejects_path = make_shipment_id(), tmp_path / "rejects"
    details = [{"datetime": time, "status": "a"} for time in (format_time(0), "?", format_time(1))]
    payload = {"result": {"tracking_code": shipment_id, "tracking_details": details}}
    flags = "--mapping", EXAMPLES / "easypost-webhook.toml", "--endpoint", api.url
    text = f'{json.dumps(payload)}\n{{"result": {{}}}}\n'
    rejects_path.write_text("a partial line")
    result = run_waybill("ingest", "-", *flags, "--rejects", rejects_path, input_text=text)
    assert "no event has the mapping's path message" in result.stderr
    assert len(api.get_timeline(shipment_id)["events"]) == 2
    rejects = decode_ndjson(rejects_path.read_text().removeprefix("a partial line\n"))
    first, second = sorted(rejects, key=lambda entry: entry["line"])
    assert json.loads(first["record"]) == payload and "line 1, event 2" in first["message"]
    assert 'lacks "tracking_details"' in second["message"]


def test_failed_pipe_saves_payloads_for_the_same_flags(api, tmp_path):
    details = [{"datetime": "2026-03-05T01:00:00"}, {"datetime": "2026-03-05T02:00:00"}]
    payload = {"result": {"tracking_code": make_shipment_id(), "tracking_details": details}}
    flags = "--mapping", EXAMPLES / "easypost-webhook.toml", "--endpoint", api.url
    text = json.dumps(payload) + "\n"
    summary = run_waybill_json("ingest", "-", *flags, input_text=text, expected_exit_code=1)
    [saved_file] = summary["unsent_files"]
    summary = run_waybill_json("ingest", saved_file["path"], *flags, "--timezone=UTC")
    assert (summary["inserted"], summary["duplicates"]) == (2, 0)


def test_example_of_the_manual(tmp_path):
    mapping, text = (read_code_blocks("mappings.md", language) for language in ("toml", "json"))
    output = map_text(tmp_path, mapping, text, "--format=json").stdout
    assert output == read_code_blocks("mappings.md", "ndjson")


def test_joined_customer_id_needs_all_parts_or_none(tmp_path):
    mapping = '[fields]\nshipment_id = "id"\nevent_time = "t"\ncustomer_id = ["region", "account"]'
    rows = "".join(f"S,1772716680000,{parts}\n" for parts in ("EU,17", ",17", "EU,", ","))
    result = map_text(tmp_path, mapping, "id,t,region,account\n" + rows, "--on-invalid=report")
    assert [event.get("customer_id") for event in decode_ndjson(result.stdout)] == ["EU 17", None]
    assert result.stderr.count("is missing, null or empty") == 2


def test_values_keep_their_digits_and_structure(tmp_path):
    mapping = '[fields]\nshipment_id = "id"\nevent_time = "t"\nsize = "a.b[1]"\nall = "a.b"'
    text = '{"id": 123456789012345678901234, "t": 1772716680000, "a.b": [{"c": null}, 0.10000000000000000001]}'  # noqa: E501
    assert map_text(tmp_path, mapping, text).stdout == (
        '{"shipment_id":"123456789012345678901234","event_time":"2026-03-05T13:18:00.000000Z",'
        '"all":[{"c":null},0.10000000000000000001],"size":0.10000000000000000001}\n'
    )


def test_csv_with_its_own_names_needs_a_stated_decimal_mark(tmp_path):
    mapping = """time_format = "%d.%m.%Y %H:%M"
        fields = {shipment_id = "Sendung", event_time = "Zeit", weight_kg = "Gewicht (kg)"}"""
    text = "Zeit;Sendung;Gewicht (kg)\n5.3.2026 14:18;007;1.250\n" * 2
    result = map_text(tmp_path, mapping, text, "--timezone=UTC", expected_exit_code=1)
    assert "line 2" in result.stderr and "ambiguous" in result.stderr
    result = map_text(tmp_path, mapping, text, "--timezone=Europe/Berlin", "--decimal-comma")
    event = {"shipment_id": "007", "event_time": "2026-03-05T13:18:00.000000Z", "weight_kg": 1250}
    assert decode_ndjson(result.stdout) == [event, event]


@pytest.mark.parametrize(
    ("pattern", "text", "expected_time"),
    [
        ("%m/%d/%Y %I:%M %p %z", "3/5/2026 12:05 am -0100", "2026-03-05T01:05:00.000000Z"),
        ("%d %b %Y %H:%M:%S.%f %z", "05 March 2026 13:18:00.25 GMT", "2026-03-05T13:18:00.250000Z"),
        ("%s.%f", "1772716680.25", "2026-03-05T13:18:00.250000Z"),
        ("%s", "1772716680000", None),
        ("%Y%m%d %H%M%S%z", "20260305 14350Z", None),
        ("%Y%m%d%z", "2026111Z", None),
        ("%d/%m/%Y %z", "30/02/2026 Z", None),
        ("%d/%m/%Y %I %p %z", "01/02/2026 13 pm Z", None),
    ],
)
def test_time_format(tmp_path, pattern, text, expected_time):
    mapping = f'time_format = "{pattern}"\nfields = {{shipment_id = "id", event_time = "t"}}'
    payload = json.dumps({"id": "S", "t": text})
    result = map_text(tmp_path, mapping, payload, expected_exit_code=int(expected_time is None))
    times = [event["event_time"] for event in decode_ndjson(result.stdout)]
    assert times == ([expected_time] if expected_time else [])


FIELDS = '[fields]\nshipment_id = "id"\nevent_time = "t"\n'


@pytest.mark.parametrize(
    ("mapping", "text", "message"),
    [
        ("[fields", "", "mapping.toml: line 1"),
        ('[fields]\nshipment_id = "id"', "", "needs the key event_time"),
        ('event_path = "a"\n' + FIELDS, "", 'unknown key "event_path"'),
        (FIELDS + "city = 3", "", 'field "city": line 4: expected'),
        (FIELDS + 'city = "a[*].b"', "", ".KEY and [INDEX]"),
        ('time_format = "%H:%M"\n' + FIELDS, "", "needs one year"),
        ('time_format = "%y%m%d"\n' + FIELDS, "", "has a directive other than"),
        (FIELDS + 'city = "a.b"', '{"a": [{"b": 1}]}', "select an element with [INDEX]"),
        (FIELDS, '{"id": 1, "id": 2}', 'duplicate key "id"'),
        (FIELDS, '{"id": 1, "x": tru}', "expected a JSON value"),
        (FIELDS + 'city = "town"', "id,t\nS,1772716680000\n", 'no column "town"'),
        (FIELDS, "number,time\nS,1772716680000\n", "lacks id and t"),
        (FIELDS.replace('"id"', '["a", "b"]'), '{"a": "S"}', '"b" is missing'),
    ],
)
def test_error_names_its_cause(tmp_path, mapping, text, message):
    assert message in map_text(tmp_path, mapping, text, expected_exit_code=1).stderr
