"""The cursor of `waybill changes` passes only the lines that have reached their destination."""

import json
import os
import socket
import subprocess
import tempfile

import pytest

from harness.commands import BINARY_PATH, run_tool, run_waybill, start_waybill
from harness.events import decode_ndjson, make_batch
from harness.waiting import TIMEOUT_SECONDS, wait_until

EVENT_COUNT = 20


@pytest.fixture
def arguments(api, tmp_path):
    """Those of a command whose cursor precedes EVENT_COUNT changes."""
    arguments = "changes", "--endpoint", api.url, "--cursor-file", tmp_path / "cursor"
    run_waybill(*arguments, "--start=now")
    api.save_events(make_batch(EVENT_COUNT))
    return arguments


def open_socket_pair():
    return [end.detach() for end in socket.socketpair()]


@pytest.mark.parametrize("open_channel", [os.pipe, open_socket_pair])
def test_lines_that_the_reader_has_left_are_repeated(arguments, open_channel):
    read_end, write_end = open_channel()
    with subprocess.Popen([BINARY_PATH, *arguments, "--follow"], stdout=write_end) as process:
        try:
            os.close(write_end)
            with open(read_end, "rb", buffering=0) as reader:
                first_change = json.loads(reader.readline())
            assert process.wait(TIMEOUT_SECONDS / 4) != 0
        finally:
            process.kill()
    changes = decode_ndjson(run_waybill(*arguments).stdout)
    assert first_change in changes and len(changes) == EVENT_COUNT


def test_file_is_synced_before_the_cursor_and_gets_whole_lines(arguments, tmp_path):
    output_path, trace_path = tmp_path / "changes", tmp_path / "trace"
    output_path.write_text('{"type": "ev')
    script = 'exec strace -f -y -e trace=fdatasync,fsync -o "$0" "$@" >> changes'
    run_tool("sh", "-c", script, trace_path, BINARY_PATH, *arguments, cwd=tmp_path)
    assert len(decode_ndjson(output_path.read_text().split("\n", 1)[1])) == EVENT_COUNT
    trace = trace_path.read_text()
    assert trace.index(f"<{output_path}>") < trace.index(f"<{tmp_path}/cursor")


def test_deleted_file_stops_the_command(api, arguments, tmp_path):
    with start_waybill(tmp_path / "changes", *arguments, "--follow") as command:
        wait_until(command.read_stdout, "the first page")
        command.stdout_path.unlink()
        api.save_events(events := make_batch(1))
        assert command.process.wait(TIMEOUT_SECONDS / 4) == 1
    changes = decode_ndjson(run_waybill(*arguments).stdout)
    assert events[0] in [change["event"] for change in changes]


def test_file_without_a_name_is_an_output(arguments):
    with tempfile.TemporaryFile() as output:
        subprocess.run(
            [BINARY_PATH, *arguments], stdout=output, check=True, timeout=TIMEOUT_SECONDS
        )
    assert run_waybill(*arguments).stdout == ""
