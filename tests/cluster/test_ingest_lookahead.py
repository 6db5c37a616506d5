"""`waybill ingest` sends no event that the following input invalidates."""

import fcntl
import gzip
import json
import os
import subprocess
import zlib

import pytest

from harness.commands import BINARY_PATH, run_waybill, start_waybill
from harness.events import encode_ndjson, make_event, make_shipment_id, make_timeline
from harness.input_formats import FILE_SUFFIXES, compress_bytes, encode_events
from harness.mock_server import format_response, serve_responses
from harness.waiting import TIMEOUT_SECONDS, wait_until


def ingest_invalid_input(api, source, path, data, *flags):
    """Return the JSON result. A pipe has all of data at the start, so it is never slow."""
    if source == "pipe":
        descriptor, write_descriptor = os.pipe()
        fcntl.fcntl(descriptor, fcntl.F_SETPIPE_SZ, len(data))
        with open(write_descriptor, "wb") as pipe:
            pipe.write(data)
    else:
        path.write_bytes(data)
        descriptor = os.open(path, os.O_RDONLY)
    arguments = [BINARY_PATH, "ingest", "-", "--json", "--endpoint", api.url, *flags]
    with open(descriptor, "rb") as file:
        result = subprocess.run(arguments, stdin=file, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1, result.stderr
    return json.loads(result.stdout) | {"stderr": result.stderr.decode()}


@pytest.mark.parametrize("is_truncated", [False, True])
@pytest.mark.parametrize("source", ["pipe", "file"])
def test_unverifiable_compressed_input_stores_no_altered_event(api, tmp_path, source, is_truncated):
    events = [event | {"city": "Bonn"} for event in make_timeline(2000)]
    member = gzip.compress(encode_ndjson(events[10:]).encode(), compresslevel=0)
    data = gzip.compress(encode_ndjson(events[:10]).encode()) + member.replace(b"Bonn", b"Conn", 1)
    result = ingest_invalid_input(
        api, source, tmp_path / "events", data[:-8] if is_truncated else data
    )
    cause = "it is truncated" if is_truncated else "a checksum does not match"
    assert f"line 11: invalid gzip data: {cause}" in result["stderr"]
    assert result["saved_before"]["line"] == 11
    assert api.get_timeline(events[0]["shipment_id"])["events"] == events[:10]


@pytest.mark.parametrize("encoding", FILE_SUFFIXES)
@pytest.mark.parametrize("source", ["pipe", "file"])
def test_grouped_digits_are_not_stored_as_a_fraction(api, tmp_path, source, encoding):
    shipment_id = make_shipment_id()
    weights = ["2", "1.250", *["3"] * 5000, '"12,5"']
    text = "shipment_id,event_time,weight_kg\n"
    text += "".join(f"{shipment_id},1772716680000,{weight}\n" for weight in weights)
    data = compress_bytes(text.encode(), encoding)
    result = ingest_invalid_input(api, source, tmp_path / "events", data, "--batch-size=1")
    assert 'line 5004: field "weight_kg": "1.250" is ambiguous' in result["stderr"]
    assert result["saved_before"]["line"] <= 3
    assert [event["weight_kg"] for event in api.get_timeline(shipment_id)["events"]] == [2]


def ingest_from_cat(api, path):
    arguments = [BINARY_PATH, "ingest", "-", "--json", "--endpoint", api.url]
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE, pipesize=4096) as producer:
        return subprocess.run(
            arguments,
            stdin=producer.stdout,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )


@pytest.mark.parametrize("encoding", FILE_SUFFIXES)
def test_live_pipe_stores_every_withheld_event(api, tmp_path, encoding):
    events = [
        event | {"weight_kg": 1.125, "note": os.urandom(100).hex() + "x"}
        for event in make_timeline(900)
    ]
    path = tmp_path / "events"
    path.write_bytes(compress_bytes(encode_events(events, "csv").encode(), encoding))
    result = ingest_from_cat(api, path)
    assert result.returncode == 0, result.stderr
    token = json.loads(result.stdout)["token"]
    assert api.get_timeline(events[0]["shipment_id"], token=token)["events"] == events


def test_live_pipe_fails_at_a_wrong_checksum(api, tmp_path):
    events = [event | {"city": "Bonn"} for event in make_timeline(2000)]
    text = encode_ndjson(events)
    path = tmp_path / "events"
    path.write_bytes(gzip.compress(text.encode(), compresslevel=0).replace(b"Bonn", b"Conn", 1))
    result = ingest_from_cat(api, path)
    assert result.returncode == 1
    assert "invalid gzip data: a checksum does not match" in result.stderr
    assert api.get_timeline(events[0]["shipment_id"])["events"] == []


def ingest_from_slow_pipe(api, log_prefix, first_bytes, last_bytes):
    """Return the exit code and the standard error. last_bytes follow the command's notice."""
    with start_waybill(log_prefix, "ingest", "-", "--endpoint", api.url) as command:
        command.process.stdin.write(first_bytes)
        command.process.stdin.flush()
        wait_until(lambda: "waiting: standard input: line" in command.read_stderr(), "the notice")
        command.process.communicate(last_bytes, timeout=TIMEOUT_SECONDS)
        return command.process.returncode, command.read_stderr()


def test_compressed_slow_pipe_stores_no_altered_event(api, tmp_path):
    shipment_id = make_shipment_id()
    text = json.dumps(make_event(shipment_id, city="Bonn")) + "\n"
    data = gzip.compress(text.encode() * 20_000, compresslevel=0).replace(b"Bonn", b"Conn", 1)
    exit_code, stderr = ingest_from_slow_pipe(api, tmp_path / "ingest", data[:-8], data[-8:])
    assert exit_code == 1 and "gzip -dc" in stderr
    assert "Conn" not in [event["city"] for event in api.get_timeline(shipment_id)["events"]]


def test_grouped_digits_from_a_slow_pipe_are_not_stored_as_a_fraction(api, tmp_path):
    shipment_id = make_shipment_id()
    row = f"{shipment_id},1772716680000,".encode()
    data = b"shipment_id,event_time,weight_kg\n" + row + b"1.250\n"
    exit_code, stderr = ingest_from_slow_pipe(api, tmp_path / "ingest", data, row + b'"12,5"\n')
    assert exit_code == 1 and '"1.250" is ambiguous' in stderr
    assert 1.25 not in [event["weight_kg"] for event in api.get_timeline(shipment_id)["events"]]


def test_stated_decimal_mark_sends_the_events_of_an_open_pipe(api, tmp_path):
    events = [event | {"weight_kg": 1.125} for event in make_timeline(3)]
    arguments = "ingest", "-", "--decimal-point", "--endpoint", api.url
    with start_waybill(tmp_path / "ingest", *arguments) as command:
        command.process.stdin.write(encode_events(events, "csv").encode())
        command.process.stdin.flush()
        wait_until(
            lambda: api.get_timeline(events[0]["shipment_id"])["events"] == events, "the events"
        )


@pytest.mark.parametrize("is_compressed", [False, True])
def test_withheld_events_of_a_slow_pipe_are_sent_once_verified(api, tmp_path, is_compressed):
    events = [event | {"weight_kg": 1.125} for event in make_timeline(3)]
    data, trailer = encode_events(events, "csv").encode(), b""
    if is_compressed:
        compressor = zlib.compressobj(wbits=zlib.MAX_WBITS + 16)
        data = compressor.compress(data) + compressor.flush(zlib.Z_SYNC_FLUSH)
        trailer = compressor.flush()
    exit_code, stderr = ingest_from_slow_pipe(api, tmp_path / "ingest", data, trailer)
    assert exit_code == 0, stderr
    assert api.get_timeline(events[0]["shipment_id"], consistency="strong")["events"] == events


@pytest.mark.parametrize(
    ("offset", "padding"),
    [(-3, ""), (-3, "\0\0\0"), (-3, "\0\0\n"), (-27, "\0" * 27)],
    ids=["appended", "preallocated", "gap", "preallocated_row"],
)
def test_last_row_of_a_growing_csv_file_is_not_sent_truncated(tmp_path, offset, padding):
    path, bodies = tmp_path / "events.csv", []
    # Because of the weight, the command reaches the end of the file before its first request.
    text = "shipment_id,event_time,weight_kg,city\n" + "a,1772716680000,1.125,Bonn\n" * 5
    path.write_text(text[:offset] + padding)
    os.utime(path, (0, 0))  # Two writes can fall into one tick of the file system's clock.

    def complete_file(_target, body):
        if not bodies:
            with path.open("r+") as file:
                file.seek(len(text) + offset)
                file.write(text[offset:])
        bodies.append(body)
        return format_response(json.dumps({"inserted": 1, "duplicates": 0, "token": "t"}))

    with serve_responses(complete_file) as url:
        flags = "--batch-size=1", "--concurrency=1", "--endpoint", url
        result = run_waybill("ingest", path, *flags, expected_exit_code=1)
    expected_cause = "a range of NUL bytes" if padding else "the file is still being written"
    assert f"line 6: {expected_cause}" in result.stderr
    assert all(body.endswith(b"Bonn\n") for body in bodies)


@pytest.mark.parametrize(("file_size", "is_refused"), [(8192, True), (8191, False)])
def test_last_row_that_ends_at_a_block_boundary_needs_a_line_end(tmp_path, file_size, is_refused):
    path = tmp_path / "events.csv"
    text = "shipment_id,event_time,city\na,1772716680000,Bonn\nb,1772716680000," + "x" * 9000
    path.write_text(text[:file_size])
    result = run_waybill("ingest", path, "--dry-run", expected_exit_code=int(is_refused))
    assert ("line 3: the last row has no line end" in result.stderr) == is_refused
    assert ("xxx" in result.stdout) != is_refused


def test_complete_csv_file_with_an_early_nul_byte_is_sent(tmp_path):
    path, bodies = tmp_path / "events.csv", []
    rows = "a,1772716680000,B\0nn\n" + "a,1772716680000,Bonn\n" * 50_000
    path.write_text("shipment_id,event_time,city\n" + rows)

    def record_body(_target, body):
        bodies.append(body)
        return format_response(
            json.dumps({"inserted": body.count(b"nn\n"), "duplicates": 0, "token": "t"})
        )

    with serve_responses(record_body) as url:
        run_waybill("ingest", path, "--concurrency=1", "--endpoint", url)
    assert b"".join(body.partition(b"city\n")[2] for body in bodies) == rows.encode()


@pytest.mark.parametrize(
    ("mode", "row_count"),
    [("w", 100_000), ("w", 1), ("a", 1)],
)
def test_file_that_is_overwritten_during_ingest_gives_no_joined_event(tmp_path, mode, row_count):
    path, rows = tmp_path / "events.csv", set()
    header, old_row, new_row = (
        "shipment_id,event_time,city\n",
        "a,1772716680000,Bonn",
        "b,1883827791111,Kiel",
    )
    path.write_text(header + f"{old_row}\n" * 100_000)

    def change_file(_target, body):
        if not rows:
            with path.open(mode) as file:
                file.write(header + f"{new_row}\n" * row_count)
        lines = body.decode().partition(header)[2].splitlines()
        rows.update(lines)
        return format_response(json.dumps({"inserted": len(lines), "duplicates": 0, "token": "t"}))

    with serve_responses(change_file) as url:
        flags = "--batch-size=1000", "--concurrency=1", "--endpoint", url
        result = run_waybill("ingest", path, *flags, expected_exit_code=1)
    assert "while it was read" in result.stderr
    assert rows == {old_row}


@pytest.mark.parametrize("is_pipe", [False, True])
def test_nul_range_in_ndjson_fails_the_command_after_the_other_lines(api, tmp_path, is_pipe):
    events, path = make_timeline(2), tmp_path / "events.ndjson"
    text = encode_ndjson(events[:1]) + "\0" * 4096 + "\n" + encode_ndjson(events[1:])
    path.write_text(text)
    arguments = "ingest", "-" if is_pipe else path, "--on-invalid=report", "--endpoint", api.url
    result = run_waybill(*arguments, input_text=text if is_pipe else "", expected_exit_code=1)
    assert "line 2: a range of NUL bytes" in result.stderr
    assert api.get_timeline(events[0]["shipment_id"], consistency="strong")["events"] == events
