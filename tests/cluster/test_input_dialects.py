"""Padded ids and database dumps are refused with their remedy, or read as the request states."""

import pytest

from harness.commands import run_waybill, run_waybill_json
from harness.events import encode_ndjson, make_event, make_shipment_id


@pytest.mark.parametrize("padding", ["\r", "  ", "\u200e"])
def test_padded_id_is_refused_and_stays_usable_once_stored(api, padding):
    shipment_id = make_shipment_id() + padding
    event, flags = make_event(shipment_id), ("--endpoint", api.url)
    text = encode_ndjson([event])
    result = run_waybill("ingest", "-", *flags, input_text=text, expected_exit_code=1)
    assert "invisible character" in result.stderr and "--no-check-ids" in result.stderr
    run_waybill("ingest", "-", "--no-check-ids", *flags, input_text=text)
    read_flags = "--consistency=strong", *flags
    assert run_waybill_json("get", shipment_id, *read_flags)["events"] == [event]
    query = {"where": {"shipment_id": shipment_id}}
    response = api.run_query("/v1/query", query, consistency="strong")
    assert response.parse_json()["events"] == [event]


def test_padded_id_survives_its_own_csv(new_cluster):
    new_cluster.bring_up("--shards", 1)
    event = make_event(" a ")
    new_cluster.get_api().save_events([event], check_ids="false")
    text = new_cluster.run_command("query", "--csv", "--consistency=strong").stdout
    assert new_cluster.run_json_command("ingest", "-", input_text=text)["duplicates"] == 1


@pytest.mark.parametrize(
    ("flag", "expected_fields"),
    [
        ("--backslash-escapes", {"city": "Coeur d'Alene\n", "customer_id": None}),
        ("--no-backslash-escapes", {"city": r"Coeur d\'Alene\n", "customer_id": r"\N"}),
    ],
)
def test_database_dump_needs_a_stated_dialect(api, tmp_path, flag, expected_fields):
    shipment_id, path = make_shipment_id(), tmp_path / "dump.tsv"
    row = [shipment_id, "1772716680000", r"Coeur d\'Alene\n", r"\N"]
    path.write_text("shipment_id\tevent_time\tcity\tcustomer_id\n" + "\t".join(row) + "\n")
    result = run_waybill("ingest", path, "--endpoint", api.url, expected_exit_code=1)
    assert "line 2: column 3" in result.stderr and flag in result.stderr
    run_waybill("ingest", path, flag, "--endpoint", api.url)
    [event] = api.get_timeline(shipment_id, consistency="strong")["events"]
    assert {name: event.get(name) for name in expected_fields} == expected_fields
