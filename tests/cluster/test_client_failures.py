"""The client commands when a request or a stream fails."""

import json
import os
import select
import subprocess
import threading
import time
import urllib.parse

import pytest

from harness.commands import BINARY_PATH, run_waybill, run_waybill_json
from harness.events import (
    assert_stored_once,
    decode_ndjson,
    encode_ndjson,
    make_batch,
    make_timeline,
)
from harness.mock_server import format_response, serve_responses
from harness.relay import relay_connections
from harness.waiting import TIMEOUT_SECONDS, wait_until

UNAVAILABLE_RESPONSE = format_response(
    json.dumps({"error": {"message": "no quorum", "retryable": True, "retry_after_ms": 1}}), 503
)


def test_ingest_retries_refusals_and_broken_connections():
    responses = [UNAVAILABLE_RESPONSE, b"", format_response('{"inserted": 2', missing_byte_count=9)]
    responses.append(format_response('{"inserted": 2, "duplicates": 0, "token": "t"}'))
    bodies = []

    def handle_request(_target, body):
        bodies.append(body.decode())
        return responses[len(bodies) - 1]

    text = encode_ndjson(make_batch(2))
    with serve_responses(handle_request) as url:
        result = run_waybill_json("ingest", "-", "--endpoint", url, input_text=text)
    assert bodies == ["  " + text] * len(responses)
    assert (result["inserted"], result["token"]) == (2, "t")


def test_ingest_fails_after_its_timeout():
    with serve_responses(lambda _target, _body: UNAVAILABLE_RESPONSE) as url:
        result = run_waybill(
            *("ingest", "-", "--endpoint", url, "--timeout=0.2"),
            input_text=encode_ndjson(make_batch(2)),
            expected_exit_code=1,
        )
    assert "Saved 0 events" in result.stdout
    assert "no quorum" in result.stderr


def test_export_resumes_after_its_last_complete_line(api):
    api.save_events(make_batch(10))
    request_count = 0

    def forward_three_lines(target, _body):
        nonlocal request_count
        request_count += 1
        url = urllib.parse.urlsplit(target)
        body = api.get_response(url.path, **dict(urllib.parse.parse_qsl(url.query))).body.decode()
        lines = body.splitlines(keepends=True)
        if len(lines) <= 3:
            return format_response(body)
        return format_response("".join(lines[:3]) + lines[3][:20], missing_byte_count=1)

    with serve_responses(forward_three_lines) as url:
        result = run_waybill("export", "--consistency=strong", "--endpoint", url)
    assert decode_ndjson(result.stdout) == api.export_events()
    assert request_count == 4


def test_export_fails_if_it_makes_no_progress():
    response = format_response('{"shipment_id": ', missing_byte_count=1)
    with serve_responses(lambda _target, _body: response) as url:
        result = run_waybill("export", "--endpoint", url, "--timeout=0.3", expected_exit_code=1)
    assert result.stdout == ""
    assert "the export failed after 0 events" in result.stderr


def test_export_waits_for_a_page_that_takes_most_of_its_timeout():
    def stream_slow_page(_target, _body):
        yield b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\nConnection: close\r\n\r\n\t"
        for _ in range(4):
            time.sleep(5)  # The interval of a node's progress bytes.
            yield b"\t"
        yield b"{}\n\r"

    with serve_responses(stream_slow_page) as url:
        run_waybill("export", "--endpoint", url, "--attempt-timeout-ms=15000", "--timeout=25")


def test_export_sends_no_request_long_after_its_timeout():
    targets = []

    def refuse_request(target, _body):
        targets.append(target)
        return format_response("{}", 503)

    with serve_responses(refuse_request) as url:
        run_waybill("export", "--endpoint", url, "--timeout=4", expected_exit_code=1)
    assert 1 <= len(targets) <= 41, "retries are at least 100 ms apart"


def test_export_retries_if_one_attempt_takes_its_whole_timeout():
    exit_event = threading.Event()

    def withhold_reply(_offset, _data):
        exit_event.wait(TIMEOUT_SECONDS)

    with (
        serve_responses(lambda _target, _body: format_response("{}\n")) as node_url,
        relay_connections(node_url, transform_reply=withhold_reply) as url,
    ):
        result = run_waybill("export", "--endpoint", url, "--timeout=10")
        exit_event.set()
    assert result.stdout == "{}\n"
    assert "resuming after 0 events" in result.stderr


def test_export_refuses_an_empty_response_of_a_proxy():
    with serve_responses(lambda _target, _body: format_response("")) as url:
        result = run_waybill("export", "--endpoint", url, "--timeout=0.3", expected_exit_code=1)
    assert "its body is incomplete" in result.stderr


def test_export_accepts_the_empty_result_of_an_older_release():
    response = b"HTTP/1.1 200 OK\r\nContent-Type: application/x-ndjson\r\nContent-Length: 0\r\n\r\n"
    with serve_responses(lambda _target, _body: response) as url:
        assert run_waybill("export", "--endpoint", url).stdout == ""


def test_export_resumes_after_a_proxy_has_passed_on_only_the_header(new_cluster):
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    events = make_batch(1)
    api.save_events(events)

    def remove_body(offset, data):
        return b"" if offset else data.partition(b"\r\n\r\n")[0] + b"\r\n\r\n0\r\n\r\n"

    with relay_connections(api.url, transform_reply=remove_body) as url:
        result = run_waybill("export", "--consistency=strong", "--endpoint", url)
    assert events[0]["shipment_id"] in result.stdout


def test_query_refuses_fields_that_its_groups_lack(shared_cluster):
    arguments = "query", "--group-by=status", "--csv", "--fields"
    result = shared_cluster.run_command(*arguments, "status,sum:weight_kg", expected_exit_code=1)
    assert 'no column "sum:weight_kg"' in result.stderr
    assert shared_cluster.run_command(*arguments, "count,Status").stdout.startswith("count,Status")


@pytest.mark.parametrize(
    "arguments", [["query", "--group-by=day"], ["export"], ["ingest", "/dev/null"]]
)
def test_commands_refuse_an_empty_timezone(shared_cluster, arguments):
    result = shared_cluster.run_command(*arguments, "--timezone", "", expected_exit_code=2)
    assert "--timezone: the value is empty" in result.stderr


def test_reads_refuse_empty_bounds_and_fields(shared_cluster):
    for arguments in ("query", "--from"), ("export", "--to"), ("query", "--fields"):
        result = shared_cluster.run_command(*arguments, "", expected_exit_code=2)
        assert "the value is empty" in result.stderr
    result = shared_cluster.run_command("query", "--where", "dock>", expected_exit_code=1)
    assert "the bound is empty" in result.stderr


@pytest.mark.parametrize("field", ["ÜBERGABE", ".übergabe", "Übergabe[]"])
def test_query_fields_match_a_group_key_in_any_letter_case(shared_cluster, api, field):
    [event] = make_batch(1, **{"übergabe": "dock"})
    api.save_events([event])
    flags = f"--where=shipment_id={event['shipment_id']}", "--consistency=strong", "--csv"
    result = shared_cluster.run_command("query", *flags, "--group-by=übergabe", "--fields", field)
    assert "dock" in result.stdout


def test_query_fields_match_a_known_group_key_in_another_letter_case(shared_cluster, api):
    [event] = make_batch(1)
    api.save_events([event])
    flags = f"--where=shipment_id={event['shipment_id']}", "--consistency=strong", "--csv"
    result = shared_cluster.run_command("query", *flags, "--group-by=Status", "--fields=status")
    assert result.stdout.split() == ["status", event["status"]]


def test_export_waits_for_a_full_nonblocking_pipe():
    text = encode_ndjson(make_batch(5000))
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    with (
        serve_responses(lambda _target, _body: format_response(text)) as url,
        subprocess.Popen(
            [BINARY_PATH, "export", "--endpoint", url], stdout=write_descriptor
        ) as process,
        open(read_descriptor) as pipe,
    ):
        wait_until(lambda: not select.select([], [write_descriptor], [], 0)[1], "a full pipe")
        os.close(write_descriptor)
        output = pipe.read()
    assert process.returncode == 0
    assert output == text


def test_ingest_lists_every_rejection_on_a_slow_nonblocking_pipe(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    path = tmp_path / "events.csv"
    path.write_text("shipment_id,event_time\n" + "a,x\n" * 5000)
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    arguments = [BINARY_PATH, "ingest", path, "--on-invalid=report", "--dir", new_cluster.directory]
    with subprocess.Popen(arguments, stderr=write_descriptor), open(read_descriptor) as pipe:
        wait_until(lambda: not select.select([], [write_descriptor], [], 0)[1], "a full pipe")
        os.close(write_descriptor)
        assert sum(line.startswith("rejected: ") for line in pipe) == 5000


def test_large_table_names_the_cause_of_an_output_error(new_cluster):
    new_cluster.bring_up("--shards", 1, "--secure")  # OpenSSL resets errno.
    api = new_cluster.get_api()
    events = [event | {"description": "0" * 500} for event in make_timeline(2000)]
    api.save_events(events)
    flags = "--consistency=strong", "--dir", new_cluster.directory
    with open("/dev/full", "w") as output:
        arguments = [BINARY_PATH, "get", events[0]["shipment_id"], *flags]
        result = subprocess.run(
            arguments, stdout=output, stderr=subprocess.PIPE, timeout=TIMEOUT_SECONDS
        )
    assert b"cannot write the output: No space left on device" in result.stderr


def test_export_reports_a_full_output_device():
    response = format_response(encode_ndjson(make_batch(1)))
    with serve_responses(lambda _target, _body: response) as url, open("/dev/full", "w") as output:
        result = subprocess.run(
            [BINARY_PATH, "export", "--endpoint", url],
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
    assert result.returncode == 1
    assert "cannot write the output" in result.stderr


def test_export_survives_the_loss_of_its_node(cluster):
    # The export is larger than the pipe and socket buffers, so it is incomplete at the kill.
    events = make_batch(20_000, description="x" * 2000)
    cluster.run_command("ingest", "-", input_text=encode_ndjson(events))
    api = cluster.get_api("node-0")
    command_line = [BINARY_PATH, "export", "--consistency=strong", "--endpoint", api.url]
    with subprocess.Popen(
        command_line, bufsize=0, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    ) as process:
        try:
            first_byte = process.stdout.read(1)
            cluster.kill_processes("node-0")
            cluster.start_processes("node-0")
            wait_until(api.is_ready, "the readiness of node-0")
            output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            process.kill()
    assert process.returncode == 0, errors
    assert b"resuming after" in errors
    assert_stored_once(decode_ndjson((first_byte + output).decode()), events)


@pytest.mark.parametrize("arguments", [["status"], ["parts", "--shard=1"], ["get", "s"]])
@pytest.mark.parametrize("body", ["<html>", '{"nodes": 1, "parts": [1], "events": [1]}'])
def test_malformed_response_is_an_error(arguments, body):
    with serve_responses(lambda _target, _body: format_response(body)) as url:
        result = run_waybill(*arguments, "--endpoint", url, expected_exit_code=1)
    assert "malformed" in result.stderr
