"""`waybill ingest` over slow links, through proxies that refuse requests, and in pipelines."""

import json
import os
import signal
import subprocess

import pytest

from harness.commands import BINARY_PATH, run_waybill, run_waybill_json, start_waybill
from harness.events import assert_stored_once, encode_ndjson, make_batch, make_shipment_id
from harness.manual import read_code_blocks
from harness.mock_server import format_response, serve_responses
from harness.waiting import wait_until

SUCCESS_RESPONSE = format_response('{"inserted": 1, "duplicates": 0, "token": "t", "events": []}')


def format_error_page(status_code):
    """Return a proxy's response, which ends with its connection."""
    return f"HTTP/1.0 {status_code} -\r\nContent-Type: text/html\r\n\r\n<html>-</html>".encode()


@pytest.mark.parametrize("arguments", [["ingest", "-"], ["get", "s"], ["query"], ["export"]])
def test_commands_retry_the_errors_of_a_proxy(arguments):
    responses = [*map(format_error_page, (408, 502, 503)), format_response("<html>", 504)]
    responses.append(format_response("\t\r") if arguments == ["export"] else SUCCESS_RESPONSE)
    with serve_responses(lambda _target, _body: responses.pop(0)) as url:
        run_waybill(*arguments, "--endpoint", url, input_text=encode_ndjson(make_batch(1)))
    assert responses == []


@pytest.mark.parametrize("status_code", [301, 413, 502])
def test_persistent_error_of_a_proxy_is_named(status_code):
    with serve_responses(lambda _target, _body: format_error_page(status_code)) as url:
        result = run_waybill(
            *("ingest", "-", "--endpoint", url, "--timeout=0.2"),
            input_text=encode_ndjson(make_batch(4)),
            expected_exit_code=1,
        )
    assert f"HTTP status {status_code}" in result.stderr and "proxy" in result.stderr


def encode_csv(events):
    return "".join(",".join(row) + "\n" for row in [events[0], *map(dict.values, events)])


@pytest.mark.parametrize(
    ("content_type", "encode_events", "expected_line"),
    [
        ("application/x-ndjson", encode_ndjson, 78),
        ("text/csv", encode_csv, 79),
        ("application/json", lambda events: json.dumps(events).replace("},", "},\n"), 78),
    ],
)
def test_batch_is_split_for_a_proxy(api, content_type, encode_events, expected_line):
    def forward_small_request(_target, body):
        if len(body) > 1500:
            return format_error_page(413)
        response = api.post_body(body, content_type, on_invalid="report")
        return format_response(response.body.decode(), response.status_code)

    events = make_batch(100)
    events[77]["event_time"] = "yesterday"
    with serve_responses(forward_small_request) as url:
        summary = run_waybill_json(
            "ingest",
            "-",
            "--on-invalid=report",
            "--endpoint",
            url,
            input_text=encode_events(events),
        )
    assert (summary["inserted"], summary["duplicates"]) == (99, 0)
    assert [entry["line"] for entry in summary["rejected"]] == [expected_line]


def test_upload_that_outlasts_both_timeouts_succeeds(isolated_cluster):
    cluster = isolated_cluster
    api = cluster.get_api()
    port = api.url.rpartition(":")[2]
    for arguments in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 2mbit",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        cluster.network.run_tool("tc", *arguments.split())
    events = make_batch(2000, description="x" * 1000)
    run_waybill(
        *("ingest", "-", "--endpoint", api.url, "--attempt-timeout-ms=3000", "--timeout=3"),
        input_text=encode_ndjson(events),
    )
    assert_stored_once(api.export_events(), events)


def test_rejecting_every_event_is_a_failure(shared_cluster):
    command = ("ingest", "-", "--on-invalid=report")
    text = encode_ndjson(make_batch(3, event_time="yesterday"))
    summary = shared_cluster.run_json_command(*command, input_text=text, expected_exit_code=1)
    assert summary["rejected_count"] == 3 and "every event" in summary["error"]["message"]
    shared_cluster.run_command(*command, input_text="")


@pytest.mark.parametrize("uses_pipe", [False, True])
def test_pipeline_of_the_manual_survives_invalid_lines_and_restarts(
    new_cluster, tmp_path, uses_pipe
):
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    lines = read_code_blocks("cli.md", "sh").replace("\\\n", "").splitlines()
    [pipeline] = [line for line in lines if "--follow scans.jsonl" in line]
    if uses_pipe:  # The manual of release 3.
        pipeline = (
            "tail -n +1 -F scans.jsonl | ./waybill ingest --dir ~/waybill-data - "
            "--format ndjson --on-invalid report --timezone Europe/Berlin"
        )
    pipeline = pipeline.replace("./waybill", str(BINARY_PATH))
    pipeline = pipeline.replace("~/waybill-data", str(new_cluster.directory))
    events = []

    def append_events(invalid_line):
        batch = make_batch(50)
        events.extend(batch)
        with (tmp_path / "scans.jsonl").open("ab") as file:
            file.write(invalid_line + b"\n" + encode_ndjson(batch).encode())

    for invalid_line in (b"no JSON", b'{"shipment_id": "cut off', b'{"city": "\xff"}', b"{"):
        append_events(invalid_line)
        with subprocess.Popen(pipeline, shell=True, cwd=tmp_path, start_new_session=True) as shell:
            try:
                wait_until(lambda: api.count_events() == len(events), "the earlier events")
                append_events(invalid_line)
                wait_until(lambda: api.count_events() == len(events), "the appended events")
            finally:
                os.killpg(shell.pid, signal.SIGKILL)
    assert_stored_once(api.export_events(), events)


def test_file_is_saved_while_a_later_fifo_has_no_producer(api, tmp_path):
    events, paths = make_batch(2), [tmp_path / "file.jsonl", tmp_path / "fifo.jsonl"]
    paths[0].write_text(encode_ndjson(events[:1]))
    os.mkfifo(paths[1])
    with start_waybill(tmp_path / "ingest", "ingest", *paths, "--endpoint", api.url) as command:
        wait_until(lambda: api.get_timeline(events[0]["shipment_id"])["events"], "the first event")
        paths[1].write_text(encode_ndjson(events[1:]))
        command.wait_for_exit()
    assert api.get_timeline(events[1]["shipment_id"])["events"]


def test_rotation_during_an_ingest_skips_no_file(tmp_path):
    rotated_path, current_path = tmp_path / "scans.1.jsonl", tmp_path / "scans.jsonl"
    rotated_path.write_text(encode_ndjson(make_batch(5)))
    current_path.write_text(encode_ndjson(make_batch(5)))
    bodies = []

    def rotate_at_first_request(_target, body):
        if not bodies:
            rotated_path.rename(tmp_path / "scans.2.jsonl")
            current_path.rename(rotated_path)
            current_path.touch()
        bodies.append(body)
        return SUCCESS_RESPONSE

    with serve_responses(rotate_at_first_request) as url:
        flags = "--batch-size=1", "--concurrency=1", "--endpoint", url
        result = run_waybill("ingest", rotated_path, current_path, *flags, expected_exit_code=None)
    assert result.returncode != 0 or len(bodies) == 10


def test_stray_quote_in_a_live_csv_pipe_is_reported(api, tmp_path):
    shipment_id = make_shipment_id()
    lines = ["shipment_id,event_time,description\n", 'S1,2026-03-05T10:00:00Z,"fragile\n']
    lines += [f"{shipment_id},2026-03-05T10:00:00Z,text\n"] * 100
    arguments = "ingest", "-", "--format=csv", "--on-invalid=report", "--endpoint", api.url
    with start_waybill(tmp_path / "ingest", *arguments) as command:
        command.process.stdin.write("".join(lines).encode())
        command.process.stdin.flush()
        wait_until(
            lambda: "line 2" in command.read_stderr() or api.get_timeline(shipment_id)["events"],
            "a diagnostic or a later event",
        )


@pytest.mark.parametrize("cell", ["deli\0\0vered", '\0\0"not\ndelivered"'], ids=["inner", "quoted"])
def test_hole_in_a_csv_pipe_stores_no_altered_event(api, cell):
    shipment_id = make_shipment_id()
    text = f"status,shipment_id,event_time\n{cell},{shipment_id},2026-03-05T10:00:00Z\n"
    arguments = "ingest", "-", "--format=csv", "--on-invalid=report", "--endpoint", api.url
    run_waybill(*arguments, input_text=text, expected_exit_code=None)
    assert api.get_timeline(shipment_id)["events"] == []


def test_failed_ingest_exits_while_a_later_fifo_has_no_producer(api, tmp_path):
    paths = tmp_path / "file.csv", tmp_path / "fifo.csv"
    paths[0].write_text("shipment_id,event_time\na,x\n")
    os.mkfifo(paths[1])
    with start_waybill(tmp_path / "ingest", "ingest", *paths, "--endpoint", api.url) as command:
        wait_until(lambda: not command.is_running(), "the exit of ingest")


def test_ingest_fails_on_a_growing_csv_file_with_a_large_unwritten_range(tmp_path):
    path, row = tmp_path / "events.csv", "a,1772716680000,1.125\n"
    with path.open("w", buffering=1) as file:
        file.truncate(2 << 20)
        file.write("shipment_id,event_time,weight_kg\n" + row * 5)
        os.utime(path, (0, 0))

        def update_modification_time(_target, _body):
            path.touch()
            return SUCCESS_RESPONSE

        with serve_responses(update_modification_time) as url:
            flags = "--on-invalid=report", "--batch-size=1", "--concurrency=1", "--endpoint", url
            run_waybill("ingest", path, *flags, expected_exit_code=1)


def test_unterminated_row_of_a_stalled_writer_is_not_sent(shared_cluster, api, tmp_path):
    path, shipment_id = tmp_path / "events.csv", make_shipment_id()
    with path.open("w") as writer:
        writer.write(f"shipment_id,event_time,city\n{shipment_id},1772716680000,Bo")
        writer.flush()
        result = shared_cluster.run_command("ingest", path, expected_exit_code=1)
        assert "open for writing" in result.stderr
        writer.write("nn")
    shared_cluster.run_command("ingest", path)
    events = [event for event in api.export_events() if event["shipment_id"] == shipment_id]
    assert [event["city"] for event in events] == ["Bonn"]
