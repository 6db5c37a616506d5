"""The commands that call the HTTP API."""

import json
import signal
from pathlib import Path

import pytest

from harness.commands import run_waybill, run_waybill_json, start_waybill
from harness.events import (
    assert_stored_once,
    decode_ndjson,
    encode_ndjson,
    format_time,
    make_batch,
    make_event,
    make_shipment_id,
    make_timeline,
)
from harness.ports import reserve_ports
from harness.releases import CURRENT_VERSION
from harness.waiting import wait_until


def write_events(path, events):
    path.write_text(encode_ndjson(events))
    return path


def test_status_json(shared_cluster):
    status = shared_cluster.get_status()
    assert status["cluster_version"] == CURRENT_VERSION
    assert (status["healthy"], status["operations"]) == (True, [])
    racks = {name: node["rack"] for name, node in shared_cluster.list_processes("node").items()}
    assert {node["name"]: node["rack"] for node in status["nodes"]} == racks
    version = run_waybill("--version").stdout.split()[1]
    assert {node["binary_version"] for node in status["nodes"]} == {version}
    assert len(status["shards"]) == 2
    for shard in status["shards"]:
        assert shard.keys() >= {"id", "part_count", "row_count", "bytes"}
        assert shard["writable"] is True
        assert len({racks[replica["node"]] for replica in shard["replicas"]}) == 3
        for replica in shard["replicas"]:
            assert replica["state"] == "ready"
            assert replica["missing_parts"] == replica["quarantined_parts"] == 0


def test_status_table(shared_cluster):
    output = shared_cluster.run_command("status").stdout
    assert "node-5:ready" in output
    assert "The cluster is healthy" in output


def test_endpoint_flag_and_variable(api):
    assert run_waybill_json("status", environment={"WAYBILL_ENDPOINT": api.url})["healthy"]
    with reserve_ports() as closed_port:
        closed_url = f"http://127.0.0.1:{closed_port}"
        environment = {"WAYBILL_ENDPOINT": closed_url}
        status = run_waybill_json(
            "status", "--endpoint", f"{closed_url},{api.url}", environment=environment
        )
        assert status["healthy"]
        result = run_waybill("status", "--timeout=0", environment=environment, expected_exit_code=1)
        assert f"127.0.0.1:{closed_port}" in result.stderr


def test_parts_names_the_files_of_a_node(shared_cluster, api):
    api.save_events(make_batch(100))
    shard = shared_cluster.get_status()["shards"][0]
    node_name = shard["replicas"][0]["node"]
    arguments = ("parts", "--shard", shard["id"], "--node", node_name)

    def list_stored_parts():
        parts = shared_cluster.run_json_command(*arguments)["parts"]
        try:
            return [(part, Path(part["path"]).stat().st_size) for part in parts if part["path"]]
        except FileNotFoundError:  # A merge has replaced the part.
            return None

    for part, file_size in wait_until(list_stored_parts, "a part with its own file"):
        assert part.keys() >= {"id", "rows", "bytes", "format_version", "checksum"}
        assert part["path"].startswith(shared_cluster.list_processes()[node_name]["data_dir"])
        assert part["bytes"] == file_size
    assert shared_cluster.run_command(*arguments).stdout.startswith("PART ")
    result = shared_cluster.run_command("parts", "--shard", 999, expected_exit_code=1)
    assert "999" in result.stderr


def test_ingest_files_and_standard_input(shared_cluster, api, tmp_path):
    events = make_batch(3000)
    lines_path = tmp_path / "events.jsonl"
    lines_path.write_text(encode_ndjson(events[:2000]).replace("\n", "\r\n").rstrip())
    document_path = tmp_path / "events.json"
    document_path.write_text(json.dumps(events[2000:2500], indent=2))
    result = shared_cluster.run_json_command(
        *("ingest", lines_path, document_path, "-", "--batch-size", 300),
        input_text=encode_ndjson(events[2500:]),
    )
    assert (result["inserted"], result["duplicates"]) == (3000, 0)
    timeline = api.get_timeline(events[-1]["shipment_id"], "stale", token=result["token"])
    assert timeline["events"] == events[-1:]
    assert_stored_once(api.export_events(), events)
    output = shared_cluster.run_command("ingest", lines_path).stdout
    assert "Saved 2000 events: 0 new, 2000 already stored." in output


def test_ingest_file_above_the_request_limit(shared_cluster, api, tmp_path):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, index, description="x" * 500_000) for index in range(140)]
    path = write_events(tmp_path / "large.jsonl", events)
    result = shared_cluster.run_json_command("ingest", path)
    path.unlink()
    assert result["inserted"] + result["duplicates"] == len(events)
    timeline = shared_cluster.run_json_command("get", shipment_id, "--token", result["token"])
    assert timeline["events"] == events


def test_ingest_reports_the_line_in_the_file(shared_cluster, api, tmp_path):
    events = make_timeline(100)
    events[56]["event_time"] = "yesterday"
    path = write_events(tmp_path / "invalid.jsonl", events)
    result = shared_cluster.run_command(
        "ingest", path, "--batch-size=10", "--concurrency=1", "--json", expected_exit_code=1
    )
    assert f"{path}: line 57" in result.stderr
    summary = json.loads(result.stdout)
    assert summary["inserted"] == 50
    assert summary["saved_before"] == {"file": str(path), "line": 51}
    assert api.get_timeline(events[0]["shipment_id"])["events"] == events[:50]

    summary = shared_cluster.run_json_command(
        "ingest", path, "--batch-size=10", "--on-invalid=report"
    )
    assert (summary["inserted"], summary["duplicates"], summary["rejected_count"]) == (49, 50, 1)
    assert [(entry["line"], entry["field"]) for entry in summary["rejected"]] == [
        (57, "event_time")
    ]


def test_ingest_timezone(shared_cluster, api):
    [event] = make_timeline(1)
    text = encode_ndjson([event | {"event_time": "2026-03-04 19:00:00"}])
    result = shared_cluster.run_command("ingest", "-", input_text=text, expected_exit_code=1)
    assert "--timezone" in result.stderr
    shared_cluster.run_command("ingest", "-", "--timezone=America/New_York", input_text=text)
    assert api.get_timeline(event["shipment_id"])["events"] == [event]


def test_ingest_checks_every_file_name_first(shared_cluster, api, tmp_path):
    events = make_timeline(1)
    paths = write_events(tmp_path / "present.jsonl", events), tmp_path / "absent.jsonl"
    result = shared_cluster.run_command("ingest", *paths, expected_exit_code=1)
    assert "absent.jsonl" in result.stderr
    assert api.get_timeline(events[0]["shipment_id"])["events"] == []


def test_ingest_streams_an_open_pipe_until_interrupted(api, tmp_path):
    events = make_timeline(3)
    with start_waybill(tmp_path / "ingest", "ingest", "-", "--endpoint", api.url) as command:
        command.process.stdin.write(encode_ndjson(events).encode())
        command.process.stdin.flush()
        wait_until(
            lambda: api.get_timeline(events[0]["shipment_id"])["events"] == events, "saved events"
        )
        command.process.send_signal(signal.SIGINT)
        command.wait_for_exit(1)
    assert "Saved 3 events" in command.read_stdout()
    assert "interrupted" in command.read_stderr()


def test_get_follows_cursors(shared_cluster, api):
    events = [event | {"serial_number": 10**30 + 1} for event in make_timeline(2500)]
    arguments = ("get", events[0]["shipment_id"], "--token", api.save_events(events)["token"])
    assert shared_cluster.run_json_command(*arguments) == {"events": events}
    result = shared_cluster.run_json_command(
        *arguments, "--order=desc", "--limit=1200", "--to", format_time(2000)
    )
    assert result["events"] == events[1999:799:-1]


def test_get_escapes_control_characters(shared_cluster, api):
    event = make_event(f"a/b {make_shipment_id()}", city="Köln", description="\x1b[2J\nnext")
    api.save_events([event])
    output = shared_cluster.run_command("get", event["shipment_id"], "--consistency=strong").stdout
    header, row = output.splitlines()
    assert header.index("CITY") == row.index("Köln")
    assert row.endswith(r"\u001b[2J\u000anext")


def test_get_unknown_shipment(shared_cluster):
    assert shared_cluster.run_command("get", make_shipment_id()).stdout == "No events.\n"
    assert shared_cluster.run_json_command("get", make_shipment_id()) == {"events": []}


def test_export_output_can_be_ingested(shared_cluster, api):
    events = [make_event(make_shipment_id(), -1000 - index) for index in range(2000)]
    api.save_events(events)
    output = shared_cluster.run_command(
        "export", "--consistency=strong", "--from", format_time(-5000), "--to", format_time(0)
    ).stdout
    assert_stored_once(decode_ndjson(output), events)
    result = shared_cluster.run_json_command("ingest", "-", input_text=output)
    assert (result["inserted"], result["duplicates"]) == (0, len(events))


def test_bench(shared_cluster):
    result = shared_cluster.run_json_command(
        *("bench", "--duration=2", "--preload=1000", "--batch-size=100", "--verify"),
        *("--events-per-second=1000", "--lookups-per-second=100"),
    )
    assert result["successful"]
    assert result["verified_events"] == result["acknowledged_events"] == 3000
    assert result["lookups"]["successes"] > 0
    assert result["writes"].keys() >= {"p99_ms", "worst_10s_p99_ms", "longest_wait_ms"}


@pytest.mark.parametrize(
    "arguments",
    ["status --dir", "query --token"],
)
def test_empty_argument_does_not_select_the_default(arguments):
    assert "the value is empty" in run_waybill(*arguments.split(), "", expected_exit_code=2).stderr


@pytest.mark.parametrize("flag", ["--fields ,", "--fields=,"])
def test_list_without_items_does_not_take_the_next_flag(flag):
    arguments = f"keys create --role read {flag} --where=customer_id=C1".split()
    assert "the list has no item" in run_waybill(*arguments, expected_exit_code=2).stderr
