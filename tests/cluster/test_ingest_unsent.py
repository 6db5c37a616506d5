"""`waybill ingest` stores or saves all that it has consumed from a pipe."""

import contextlib
import gzip
import json
import os
import select
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from harness.commands import BINARY_PATH, run_waybill, run_waybill_json, start_waybill
from harness.events import decode_ndjson, encode_ndjson, make_batch, make_timeline
from harness.input_formats import encode_events
from harness.mock_server import format_response, serve_responses
from harness.waiting import TIMEOUT_SECONDS, wait_until

UNAVAILABLE_RESPONSE = format_response('{"error": {"message": "no quorum"}}', 503)


def get_unsent_paths(summary):
    return {file["kind"]: Path(file["path"]) for file in summary.get("unsent_files", [])}


def read_timeline(api, events):
    return api.get_timeline(events[0]["shipment_id"], consistency="strong")["events"]


@contextlib.contextmanager
def start_ingest_during_outage(tmp_path, data):
    """Yield the command once it retries the first batch of data."""
    with serve_responses(lambda _target, _body: UNAVAILABLE_RESPONSE) as url:
        arguments = "ingest", "-", "--json", "--unsent-dir", tmp_path, "--endpoint", url
        with start_waybill(tmp_path / "ingest", *arguments) as command:
            command.process.stdin.write(data)
            command.process.stdin.flush()
            wait_until(lambda: "retrying" in command.read_stderr(), "a retry")
            yield command


@pytest.mark.soak
def test_pipe_is_retried_beyond_the_default_timeout_of_a_file(tmp_path):
    text, path = encode_ndjson(make_batch(1)), tmp_path / "events.ndjson"
    path.write_text(text)
    has_recovered = threading.Event()

    def handle_request(_target, _body):
        if not has_recovered.is_set():
            return UNAVAILABLE_RESPONSE
        return format_response('{"inserted": 1, "duplicates": 0, "token": "t"}')

    with (
        serve_responses(handle_request) as url,
        start_waybill(tmp_path / "ingest", "ingest", "-", "--endpoint", url) as command,
    ):
        command.process.stdin.write(text.encode())
        command.process.stdin.close()
        wait_until(lambda: command.read_stderr().count("retrying") > 1, "two notices")
        run_waybill("ingest", path, "--endpoint", url, expected_exit_code=1)
        has_recovered.set()
        command.wait_for_exit()
    assert "Saved 1 event" in command.read_stdout()


@pytest.mark.parametrize(
    ("signal_number", "format_name"),
    [(signal.SIGTERM, "ndjson"), (signal.SIGINT, "csv"), (signal.SIGQUIT, "json")],
)
def test_repeated_signal_saves_the_events_in_an_ingestible_file(
    api, tmp_path, signal_number, format_name
):
    events = make_timeline(20)
    with start_ingest_during_outage(
        tmp_path, encode_events(events, format_name).encode()
    ) as command:

        def repeat_signal():
            command.process.send_signal(signal_number)
            return list(tmp_path.glob("waybill-unsent-*"))

        wait_until(repeat_signal, "the file")
        command.wait_for_exit(1)
    [(kind, path)] = get_unsent_paths(json.loads(command.read_stdout())).items()
    assert kind == "unsent" and str(path) in command.read_stderr()
    assert path.stat().st_mode & 0o077 == 0
    run_waybill("ingest", path, "--endpoint", api.url)
    assert read_timeline(api, events) == events


def test_every_line_that_a_blocked_producer_has_written_is_saved(tmp_path):
    events = make_batch(1)
    with start_ingest_during_outage(tmp_path, encode_ndjson(events).encode()) as command:
        descriptor = command.process.stdin.fileno()
        while select.select([], [descriptor], [], 1)[1]:
            batch = make_batch(10)
            os.write(descriptor, encode_ndjson(batch).encode())
            events += batch
        command.process.terminate()
        command.wait_for_exit(1)
    path = get_unsent_paths(json.loads(command.read_stdout()))["unsent"]
    assert decode_ndjson(path.read_text()) == events


def test_truncated_row_is_saved_apart_and_is_not_ingestible(api, tmp_path):
    events = [event | {"city": "Bonn"} for event in make_timeline(3)]
    text = encode_events(events, "csv").rstrip()[:-2]
    with start_ingest_during_outage(tmp_path, text.encode()) as command:
        command.process.terminate()
        command.wait_for_exit(1)
    paths = get_unsent_paths(json.loads(command.read_stdout()))
    assert paths["unparsed"].read_text().endswith(text.splitlines()[-1])
    run_waybill("ingest", *paths.values(), "--endpoint", api.url, expected_exit_code=1)
    assert read_timeline(api, events) == events[:2]


def test_batch_with_an_invalid_event_and_the_later_input_are_saved(api, tmp_path):
    events = make_timeline(9)
    events[4]["event_time"] = "yesterday"
    flags = "--batch-size=3", "--unsent-dir", tmp_path, "--endpoint", api.url
    summary = run_waybill_json(
        "ingest", "-", *flags, input_text=encode_ndjson(events), expected_exit_code=1
    )
    unsent_events = decode_ndjson(get_unsent_paths(summary)["unsent"].read_text())
    assert read_timeline(api, events) + unsent_events == events


@pytest.mark.parametrize("format_name", ["ndjson", "json", "csv"])
def test_rejected_events_of_a_pipe_are_saved(api, tmp_path, format_name):
    events = make_timeline(4)
    local_events = [event | {"event_time": event["event_time"].rstrip("Z")} for event in events]
    text = encode_events([events[0], local_events[1], events[2], local_events[3]], format_name)
    flags = "--on-invalid=report", "--unsent-dir", tmp_path, "--endpoint", api.url
    path = get_unsent_paths(run_waybill_json("ingest", "-", *flags, input_text=text))["rejected"]
    summary = run_waybill_json("ingest", path, "--timezone=UTC", *flags)
    assert (summary["inserted"], summary["duplicates"]) == (2, 0)
    assert read_timeline(api, events) == events


def test_successful_pipe_and_failed_file_leave_no_file(api, tmp_path):
    path, flags = tmp_path / "events.ndjson", ("--unsent-dir", tmp_path, "--endpoint", api.url)
    path.write_text("{}\n")
    run_waybill("ingest", "-", *flags, input_text=encode_ndjson(make_batch(1)))
    run_waybill("ingest", path, *flags, expected_exit_code=1)
    assert list(tmp_path.iterdir()) == [path]


def test_unwritable_directories_lose_no_event(api, tmp_path):
    arguments = "ingest", "-", "--unsent-dir=/proc", "--endpoint", api.url
    options = {"input_text": '{"city": "Bonn"}\n', "expected_exit_code": 1}
    summary = run_waybill_json(*arguments, environment={"TMPDIR": tmp_path}, **options)
    path = get_unsent_paths(summary)["unsent"]
    assert path.parent == tmp_path and decode_ndjson(path.read_text()) == [{"city": "Bonn"}]
    result = run_waybill(*arguments, environment={"TMPDIR": "/proc"}, **options)
    assert 'unsent input: {"city": "Bonn"}' in result.stderr


@pytest.mark.parametrize(
    ("kind", "data"),
    [
        (
            "unverified",
            gzip.compress(b"\n\n\\x41 \\c" + bytes(range(256)) * 40, compresslevel=0)[:-1],
        ),
        ("unparsed", b"no header \n\n\\u0009\t\r\n\xff "),
        ("unsent", 'shipment_id,event_time,note\nS1,yesterday,"ä\n\n\\t\t"\n'.encode()),
    ],
    ids=["unverified", "unparsed", "unsent"],
)
def test_standard_error_has_the_exact_bytes_without_a_writable_directory(api, kind, data):
    result = subprocess.run(
        [BINARY_PATH, "ingest", "-", "--unsent-dir=/proc", "--endpoint", api.url],
        input=data,
        capture_output=True,
        env=os.environ | {"TMPDIR": "/proc"},
        timeout=TIMEOUT_SECONDS,
    )
    script = f"""sed -n 's/^{kind} input: //p' | while IFS= read -r s; do printf %b "$s"; done"""
    decoded = subprocess.check_output(["bash", "-c", script], input=result.stderr)
    assert decoded.removeprefix(b"sep=,\n") == data


@pytest.mark.parametrize("writable_variable", ["WAYBILL_UNSENT_DIR", "TMPDIR", None])
def test_member_above_the_memory_limit_is_stored_or_saved(api, tmp_path, writable_variable):
    events = make_timeline(2)
    text = encode_ndjson(events[:1]) + "\n" * (12 << 20) + encode_ndjson(events[1:])
    data = gzip.compress(text.encode(), compresslevel=0)
    directories = {
        name: str(tmp_path) if name == writable_variable else "/proc"
        for name in ("WAYBILL_UNSENT_DIR", "TMPDIR")
    }
    result = subprocess.run(
        [BINARY_PATH, "ingest", "-", "--json", "--endpoint", api.url],
        input=data,
        capture_output=True,
        env=os.environ | directories,
        timeout=TIMEOUT_SECONDS,
    )
    if writable_variable:
        assert read_timeline(api, events) == events and not list(tmp_path.iterdir())
    else:
        assert result.returncode == 1 and b"set TMPDIR" in result.stderr
        assert b"unverified input: " in result.stderr
        assert events[0]["shipment_id"].encode() in result.stderr
