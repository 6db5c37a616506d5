"""The retries, the output and the exit codes of operation commands, against a scripted server."""

import contextlib
import json
import os
import pty
import subprocess
import termios

from harness.commands import BINARY_PATH, COMMAND_TIMEOUT_SECONDS, run_waybill
from harness.mock_server import format_response, serve_responses

UNAVAILABLE_RESPONSE = format_response('{"error": {"message": "no coordinator"}}', 503)
COLUMN_COUNT = 70


def format_operation(state, **members):
    operation = {"id": 7, "kind": "rebalance", "state": state, "steps": [{"done": False}]}
    return format_response(json.dumps(operation | members))


@contextlib.contextmanager
def serve_operation(*responses):
    """Yield a URL and the bodies of its submissions. The last of responses is repeated."""
    remaining_responses = list(responses)
    submissions = []

    def handle_request(target, body):
        if target == "/v1/cluster":
            return format_response('{"nodes": []}')
        if target == "/v1/operations":
            submissions.append(json.loads(body))
        return remaining_responses.pop(0) if len(remaining_responses) > 1 else responses[-1]

    with serve_responses(handle_request) as url:
        yield url, submissions


def test_retries_repeat_one_request_id():
    with serve_operation(b"", UNAVAILABLE_RESPONSE, format_operation("running")) as (url, bodies):
        for _ in range(2):
            assert "operations wait 7" in run_waybill("rebalance", "--endpoint", url).stdout
    *first_ids, second_id = [body["request_id"] for body in bodies]
    assert first_ids == [first_ids[0]] * 3
    assert second_id != first_ids[0]


def test_unknown_outcome_names_the_request_id():
    with serve_operation(UNAVAILABLE_RESPONSE) as (url, bodies):
        result = run_waybill("rebalance", "--timeout=0", "--endpoint", url, expected_exit_code=1)
    assert f"--request-id {bodies[0]['request_id']}" in result.stderr


def test_lost_cluster_names_the_operation():
    with serve_operation(format_operation("running"), UNAVAILABLE_RESPONSE) as (url, _):
        flags = ("--wait", "--timeout=0", "--endpoint", url)
        result = run_waybill("rebalance", *flags, expected_exit_code=1)
    assert "operations wait 7" in result.stderr


def test_failed_operation_is_printed_once_as_json():
    responses = [format_operation("running")] * 3 + [format_operation("failed", error="disk full")]
    with serve_operation(*responses) as (url, _):
        flags = ("--wait", "--json", "--endpoint", url)
        result = run_waybill("rebalance", *flags, expected_exit_code=1)
    assert json.loads(result.stdout)["state"] == "failed"
    *progress_lines, error_line = result.stderr.splitlines()
    assert set(progress_lines) == {"operation 7: step 1 of 1"}
    assert error_line == "waybill: operation 7 failed: disk full"


def test_cause_of_a_failure_is_printed_once_as_text():
    with serve_operation(format_operation("failed", error="disk full")) as (url, _):
        result = run_waybill("rebalance", "--wait", "--endpoint", url, expected_exit_code=1)
    assert result.stdout.endswith("Operation 7 (rebalance) has failed.\n")
    assert result.stderr == "waybill: operation 7 failed: disk full\n"


def test_terminal_shows_one_updating_line():
    responses = [
        format_operation(
            "running",
            copied_bytes=copied_mib << 20,
            remaining_bytes=(4 - copied_mib) << 20,
            bytes_per_second=1 << 20,
            remaining_seconds=4 - copied_mib,
            activity="a text that is too long for the terminal",
        )
        for copied_mib in (1, 2)
    ]
    controller, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (24, COLUMN_COUNT))
    with serve_operation(*responses, format_operation("done")) as (url, _):
        command_line = [BINARY_PATH, "rebalance", "--wait", "--json", "--endpoint", url]
        stdout = subprocess.check_output(
            command_line, stderr=terminal, timeout=COMMAND_TIMEOUT_SECONDS
        )
    os.close(terminal)
    output = b""
    with open(controller, "rb", buffering=0) as file, contextlib.suppress(OSError):
        while chunk := file.read(4096):  # EIO marks the end.
            output += chunk
    assert json.loads(stdout)["state"] == "done"
    assert output.decode().split("\r\x1b[K") == [
        "",
        "operation 7: step 1 of 1, 1.0 MiB of 4.0 MiB, 1.0 MiB/s, 3s remaining",
        "operation 7: step 1 of 1, 2.0 MiB of 4.0 MiB, 1.0 MiB/s, 2s remaining",
        "",
    ]
