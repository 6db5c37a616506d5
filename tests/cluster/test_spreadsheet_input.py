"""Input from spreadsheets is read correctly or refused, and CSV output is read back exactly."""

import csv
import io
import json
import random
import subprocess
import tarfile

import pytest

from harness.commands import BINARY_PATH
from harness.events import make_event, make_shipment_id

ID_FIELDS = ["shipment_id", "event_id", "customer_id"]
DAMAGED_IDS = ["9.400111899223197e+21", "9.40011E+21", '="007"', "'007", "1,234,567", "12345.0"]


def format_csv(events, delimiter=","):
    output = io.StringIO()
    writer = csv.DictWriter(output, events[0], delimiter=delimiter)
    writer.writeheader()
    writer.writerows(events)
    return output.getvalue().encode()


def format_weights(shipment_id, weights, delimiter):
    events = [make_event(shipment_id, index, weight_kg=text) for index, text in enumerate(weights)]
    return format_csv(events, delimiter)


def list_weights(api, shipment_id):
    return [
        event["weight_kg"]
        for event in api.get_timeline(shipment_id, consistency="strong")["events"]
    ]


@pytest.mark.parametrize("delimiter", [";", "\t", "|", ","])
def test_a_point_before_three_digits_needs_a_stated_mark(api, delimiter):
    shipment_id = make_shipment_id()
    body = format_weights(shipment_id, ["1.250", "12,5", "18.000"], delimiter)
    assert '"1.250" is ambiguous' in api.post_body(body, "text/csv").parse_error(400)["message"]
    api.post_body(body, "text/csv", on_invalid="report")
    assert list_weights(api, shipment_id) == ([] if delimiter == "," else [12.5])
    api.post_body(body, "text/csv", decimal_comma="true").parse_json()
    assert list_weights(api, shipment_id) == [1250, 12.5, 18000]


def test_ingest_compares_the_marks_of_all_batches(shared_cluster, api, tmp_path):
    path = tmp_path / "weights.csv"
    for weights, expected_weights in (["1.250", "3", "12,5"], []), (["12,5", "1.250"], [12.5]):
        shipment_id = make_shipment_id()
        path.write_bytes(format_weights(shipment_id, weights, ","))
        result = shared_cluster.run_command("ingest", path, "--batch-size=1", expected_exit_code=1)
        assert "--decimal-comma" in result.stderr
        assert list_weights(api, shipment_id) == expected_weights
    for delimiter, flags in (",", []), (";", ["--decimal-point"]):
        shipment_id = make_shipment_id()
        path.write_bytes(format_weights(shipment_id, ["1.250", "12.5"], delimiter))
        shared_cluster.run_command("ingest", path, "--batch-size=1", *flags)
        assert list_weights(api, shipment_id) == [1.25, 12.5]


@pytest.mark.parametrize("field", [*ID_FIELDS, "event_time"])
def test_damaged_ids_and_times_are_refused_in_every_format(api, field):
    for text in ["1.77272E+12"] if field == "event_time" else DAMAGED_IDS:
        event = make_event(make_shipment_id()) | {field: text}
        for response in (
            api.post_events([event]),
            api.post_body(json.dumps([event]), "application/json"),
            api.post_body(format_csv([event]), "text/csv"),
        ):
            assert f'field "{field}"' in response.parse_error(400)["message"]


def test_stored_ids_stay_usable(cluster, tmp_path):
    api = cluster.get_api()
    events = [make_event(text, event_id=text) for text in DAMAGED_IDS]
    token = api.save_events(events, check_ids="false")["token"]
    assert api.get_latest(DAMAGED_IDS, token=token) == dict(zip(DAMAGED_IDS, events, strict=True))
    assert api.get_timeline(DAMAGED_IDS[0], token=token)["events"] == events[:1]
    assert api.count_events(where={"shipment_id": DAMAGED_IDS}, token=token) == len(events)
    path = tmp_path / "export.ndjson"
    path.write_text(cluster.run_command("export", "--token", token).stdout)
    assert cluster.run_json_command("ingest", path, "--no-check-ids")["duplicates"] == len(events)


def test_csv_output_ingests_as_duplicates(shared_cluster, api, tmp_path):
    rng = random.Random(1)
    texts = ["", "-late", "-5", "'", "'-x", "''=x", " =1", "@a", "\tx", "a\r\nb", *DAMAGED_IDS]
    texts += ["".join(rng.choices("'=-\",; \t\r\n\0\ufeff1é", k=3)) for _ in range(300)]
    shipment_id = make_shipment_id()
    extra_fields = {"n": 20, "s": "20", "box": {"a": [None]}, "extra_fields": 10**30 + 1, "": ""}
    events = [
        make_event(shipment_id, description=text, event_id=text, weight_kg=1.125, latitude=-0.0)
        | (extra_fields | {"note": text, "Status": "x"} if index % 2 else {})
        for index, text in enumerate(sorted(set(texts)))
    ]
    events_with_other_ids = [make_event(text) for text in set(texts) - {""}]
    api.save_events(
        [event | {"carrier": shipment_id} for event in events + events_with_other_ids],
        check_ids="false",
    )
    path = tmp_path / "output.csv"
    for command, event_count in (
        (["get", shipment_id], len(events)),
        (["query", f"--where=carrier={shipment_id}"], len(events + events_with_other_ids)),
    ):
        # Captured text would have its line ends translated.
        flags = ["--csv", "--consistency=strong", "--dir", shared_cluster.directory]
        path.write_bytes(subprocess.check_output([BINARY_PATH, *command, *flags]))
        for result in (
            api.post_body(path.read_bytes(), "text/csv").parse_json(),
            shared_cluster.run_json_command("ingest", path, "--batch-size=50", "--decimal-comma"),
        ):
            assert (result["inserted"], result["duplicates"]) == (0, event_count)
        with path.open(newline="") as file:
            cells = {cell.lstrip(" ") for row in csv.reader(file) for cell in row}
        formulas = {cell for cell in cells if cell.startswith(tuple("=+-@\t\r\n"))}
        assert formulas <= {"-5", "-11", "-0.0"}


def test_an_unmarked_file_is_not_decoded(api):
    event = make_event(make_shipment_id(), description="'-late", extra_fields='{"n":1}')
    api.post_body(format_csv([event | {"city": ""}]), "text/csv").parse_json()
    assert api.get_timeline(event["shipment_id"], consistency="strong")["events"] == [event]


@pytest.mark.parametrize("cell", ["lost", '"lost"', ""])
def test_byte_order_mark_of_a_later_csv_row_is_not_stored(api, cell):
    shipment_id = make_shipment_id()
    rows = [
        f"{text},{shipment_id},1772716680000" for text in ("lost", f"\ufeff{cell}", '"\ufeffx"')
    ]
    body = "\n".join(["status,shipment_id,event_time", *rows, "\ufeff"]).encode()
    message = api.post_body(body, "text/csv").parse_error(400)["message"]
    assert message.startswith('line 3: field "status": the row starts with a byte order mark')
    result = api.post_body(body, "text/csv", on_invalid="report").parse_json()
    assert [event["line"] for event in result["rejected"]] == [3]
    events = api.get_timeline(shipment_id, token=result["token"])["events"]
    assert [event["status"] for event in events] == ["lost", "\ufeffx"]


@pytest.mark.parametrize(
    ("prefix", "expected_cause"),
    [
        ('"\ufeffevent_id"', "a byte order mark"),
        ("\ufeff\ufeffdock", "a byte order mark"),
        ("sep=,\n\ufeffevent_id", "a byte order mark"),
        ("\n\ufeffevent_id", "a byte order mark"),
        ("status\u00a0", "an invisible character"),
        ("status \u00a0", "an invisible character"),
        ("status\u00a0\u200b", "an invisible character"),
        ("weight\u00a0kg", "an invisible character"),
        pytest.param(
            tarfile.TarInfo("a.csv").tobuf().decode() + "event_id", "a NUL byte", id="tar"
        ),
    ],
)
def test_hidden_characters_do_not_become_part_of_a_column_name(api, prefix, expected_cause):
    body = f"{prefix},shipment_id,event_time\nx,{make_shipment_id()},1772716680000\n".encode()
    message = api.post_body(body, "text/csv", on_invalid="report").parse_error(400)["message"]
    assert "column 1 of the CSV header" in message
    assert expected_cause in message


@pytest.mark.parametrize(
    "text",
    [
        "event_time,shipment_id,status 1772716680000,a,lost\n",
        "shipment_id,event_time,status a,1772716680000,lost b,1772716680001,found\n",
        "event_time,shipment_id,status,city 2026-03-05T10:00:00Z,a,lost\n",
        "event_time,shipment_id,status,city 1772716680000,a,lost\n",
        "event_time,shipment_id,address12026-03-05T10:00:00Z,a,x\n",
        "shipment_id,event_time,status a,2026-03-05T13:18:00Z,lost\n",
        "Event Time,Shipment ID,Status\\n2026-03-05T13:18:00Z,a,lost\n\n",
    ],
)
def test_rows_on_the_line_of_the_header_are_refused(shared_cluster, api, text):
    assert "has no row" in api.post_body(text.encode(), "text/csv").parse_error(400)["message"]
    result = shared_cluster.run_command("ingest", "-", input_text=text, expected_exit_code=1)
    assert "has no row" in result.stderr
    shared_cluster.run_command("ingest", "-", input_text="shipment_id,event_time,sales_2026\n")


@pytest.mark.parametrize(
    "text",
    [
        "shipment_id,event_time,field_1772716680000\n",
        "shipment_id,event_time,field_1772716680000,city,status\n",
        "event_time,shipment_id,field_1772716680000,city\n",
        "event_time,field_1772716680000,shipment_id,city\n",
    ],
)
def test_header_without_rows_may_have_a_name_that_ends_in_a_time(shared_cluster, api, text):
    assert api.post_body(text.encode(), "text/csv").parse_json()["inserted"] == 0
    shared_cluster.run_command("ingest", "-", input_text=text)


def test_final_ctrl_z_is_not_stored_in_the_last_cell(shared_cluster, api, tmp_path):
    path = tmp_path / "events.csv"
    body = f"shipment_id,event_time,status\n{make_shipment_id()},1772716680000,lost\x1a".encode()
    path.write_bytes(body)
    result = shared_cluster.run_command("ingest", path, expected_exit_code=1)
    assert "line 2: the input ends with Ctrl-Z" in result.stderr
    assert "Ctrl-Z" in api.post_body(body, "text/csv").parse_error(400)["message"]
    assert api.post_body(body + b"\n", "text/csv").parse_json()["inserted"] == 1
