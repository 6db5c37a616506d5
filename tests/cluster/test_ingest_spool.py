"""The spool file of `waybill ingest` keeps a stream through SIGKILL and a power loss."""

import contextlib
import fcntl
import gzip
import json
import os
import pty
import select
import signal
import socket
import subprocess

import pytest

from harness.commands import BINARY_PATH, run_waybill, start_waybill
from harness.events import encode_ndjson, make_timeline
from harness.input_formats import encode_events
from harness.mock_server import format_response, serve_responses
from harness.power_loss import find_skip_reason, mount_disks
from harness.units import MIB
from harness.waiting import TIMEOUT_SECONDS, wait_until

UNAVAILABLE_RESPONSE = format_response('{"error": {"message": "no quorum"}}', 503)


def read_timeline(api, events):
    return api.get_timeline(events[0]["shipment_id"], consistency="strong")["events"]


def write_input(command, data):
    command.process.stdin.write(data)
    command.process.stdin.flush()


def kill_during_retry(command):
    wait_until(lambda: "retrying" in command.read_stderr(), "a retry")
    command.process.kill()
    command.process.wait()


@contextlib.contextmanager
def start_ingest_during_outage(tmp_path, *arguments):
    with (
        serve_responses(lambda _target, _body: UNAVAILABLE_RESPONSE) as url,
        start_waybill(
            tmp_path / "ingest",
            *("ingest", "-", *arguments, "--endpoint", url),
            environment={"WAYBILL_UNSENT_DIR": "/proc", "TMPDIR": tmp_path},
        ) as command,
    ):
        yield command


def test_spool_stores_the_whole_rows_and_not_the_truncated_one(api, tmp_path):
    events = [event | {"city": "Bonn"} for event in make_timeline(3)]
    with start_ingest_during_outage(tmp_path) as command:
        write_input(command, encode_events(events, "csv").rstrip()[:-2].encode())
        kill_during_retry(command)
    [path] = tmp_path.glob("waybill-spool-*")
    assert path.stat().st_mode & 0o077 == 0
    for _ in range(2):
        result = run_waybill("ingest", path, "--endpoint", api.url, expected_exit_code=1)
        assert "may be truncated" in result.stderr
        assert read_timeline(api, events) == events[:2]


def test_spool_outlives_its_pipe_until_the_batches_are_confirmed(api, tmp_path):
    events, fifo_path = make_timeline(3), tmp_path / "fifo"
    os.mkfifo(fifo_path)
    with start_ingest_during_outage(tmp_path, fifo_path) as command:
        write_input(command, encode_ndjson(events).encode())
        command.process.stdin.close()
        kill_during_retry(command)
    [path] = tmp_path.glob("waybill-spool-*")
    run_waybill("ingest", path, "--endpoint", api.url)
    assert read_timeline(api, events) == events


@pytest.mark.parametrize("is_compressed", [False, True])
def test_spool_drops_confirmed_rows_and_keeps_the_header(api, tmp_path, is_compressed):
    def encode_text(text):
        return gzip.compress(text.encode(), compresslevel=0) if is_compressed else text.encode()

    events = [event | {"city": "Bonn"} for event in make_timeline(3)]
    header, first_row, *last_rows = encode_events(events, "csv").splitlines(keepends=True)
    confirmed_data = encode_text("\n" * (256 << 10) + first_row)

    def handle_request(_target, body):
        if last_rows[0].strip().encode() in body:
            return UNAVAILABLE_RESPONSE
        row_count = body.count(first_row.strip().encode())
        return format_response(json.dumps({"inserted": row_count, "duplicates": 0, "token": "t"}))

    with serve_responses(handle_request) as url:
        arguments = "ingest", "-", "--unsent-dir", tmp_path, "--endpoint", url
        with start_waybill(tmp_path / "ingest", *arguments) as command:
            write_input(command, encode_text(header) + confirmed_data * 16)
            [path] = tmp_path.glob("waybill-spool-*")
            written_size = len(confirmed_data) * 16

            def check_release():
                nonlocal written_size
                write_input(command, confirmed_data)
                written_size += len(confirmed_data)
                return path.stat().st_size < written_size / 2

            wait_until(check_release, "the release of the confirmed rows")
            write_input(command, encode_text("".join(last_rows)))
            kill_during_retry(command)
    run_waybill("ingest", path, "--endpoint", api.url)
    assert read_timeline(api, events) == events


@pytest.mark.skipif(find_skip_reason() is not None, reason=str(find_skip_reason()))
def test_spool_survives_a_power_loss(api, tmp_path):
    events, mount_point = make_timeline(3), tmp_path / "disk"
    with mount_disks(tmp_path, [mount_point]) as disks:
        with start_ingest_during_outage(tmp_path, "--unsent-dir", mount_point) as command:
            write_input(command, encode_ndjson(events).encode())
            wait_until(lambda: "retrying" in command.read_stderr(), "a retry")
            disks.cut_power([command.process.pid])
        disks.power_on()
        [path] = mount_point.glob("waybill-spool-*")
        run_waybill("ingest", path, "--endpoint", api.url)
    assert read_timeline(api, events) == events


@pytest.mark.parametrize("is_terminal", [False, True])
def test_spool_has_the_last_read_from_a_socket_or_terminal(tmp_path, is_terminal):
    data = encode_ndjson(make_timeline(1)).encode()
    ends = pty.openpty() if is_terminal else [end.detach() for end in socket.socketpair()]
    with open(ends[0], "wb", buffering=0) as writer, open(ends[1], "rb", buffering=0) as reader:
        writer.write(data)
        wait_until(lambda: select.select([reader], [], [], 0)[0], "the arrival of the line")
        # strace suspends the command at the return from its first read of the stream.
        command_line = [
            *("strace", "-Df", "-o", tmp_path / "trace", "-e", "inject=read:delay_exit=3s"),
            *("-P", os.readlink(f"/proc/self/fd/{reader.fileno()}"), BINARY_PATH, "ingest", "-"),
            *("--unsent-dir", tmp_path),
        ]
        with serve_responses(lambda _target, _body: UNAVAILABLE_RESPONSE) as url:
            process = subprocess.Popen([*command_line, "--endpoint", url], stdin=reader)
            try:
                wait_until(lambda: not select.select([reader], [], [], 0)[0], "the read")
            finally:
                process.kill()
    [path] = tmp_path.glob("waybill-spool-*")
    assert path.read_bytes() == data
    process.wait()


def test_spool_is_released_although_no_member_ends_with_a_record(api, tmp_path):
    input_size = 0
    arguments = "ingest", "-", "--endpoint", api.url, "--unsent-dir", tmp_path
    with start_waybill(tmp_path / "ingest", *arguments) as command:
        while input_size < 9 * MIB:
            events = [event | {"description": "x" * 8000} for event in make_timeline(50)]
            text = encode_ndjson(events).encode() + b"\n" * 300_000
            data = gzip.compress(text, compresslevel=0) + gzip.compress(b"")
            write_input(command, data)
            input_size += len(data)
            wait_until(lambda events=events: read_timeline(api, events) == events, "the events")
        [path] = tmp_path.glob("waybill-spool-*")
        wait_until(lambda: path.stat().st_size < 6 * MIB, "a release")
    run_waybill("ingest", path, "--endpoint", api.url)


def test_signal_saves_the_input_while_the_output_is_blocked(tmp_path):
    text, bodies = encode_ndjson(make_timeline(3)), []
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    with (
        open(reader),
        open(writer, "w") as full_pipe,
        serve_responses(lambda _, body: bodies.append(body) or UNAVAILABLE_RESPONSE) as url,
        subprocess.Popen(
            [BINARY_PATH, "ingest", "-", "--endpoint", url, "--unsent-dir", tmp_path],
            stdin=subprocess.PIPE,
            stdout=full_pipe,
            stderr=full_pipe,
        ) as process,
    ):
        try:
            process.stdin.write(text.encode())
            process.stdin.flush()
            wait_until(lambda: bodies, "a request")
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 1
        finally:
            process.kill()
    [path] = tmp_path.iterdir()
    assert path.read_text().strip() == text.strip()


def test_files_of_a_retraction_are_not_ingested(api, tmp_path):
    events = make_timeline(4)
    api.save_events(events[:2])
    for stop_signal, part in (signal.SIGKILL, events[::2]), (signal.SIGTERM, events[1::2]):
        with serve_responses(lambda _target, _body: UNAVAILABLE_RESPONSE) as url:
            arguments = "retract", "-", "--unsent-dir", tmp_path, "--endpoint", url
            with start_waybill(tmp_path / "retract", *arguments) as command:
                write_input(command, encode_ndjson(part).encode())
                wait_until(lambda: "retrying" in command.read_stderr(), "a retry")
                command.process.send_signal(stop_signal)
                command.process.wait()
    paths = sorted(tmp_path.glob("waybill-*"))
    assert len(paths) == 2
    for path in paths:
        result = run_waybill("ingest", path, "--endpoint", api.url, expected_exit_code=1)
        assert "`waybill retract` was to remove" in result.stderr
    run_waybill("retract", *paths, "--endpoint", api.url)
    assert read_timeline(api, events) == []
