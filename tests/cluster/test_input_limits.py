"""Each limit refuses its requests, also many at once, while the node stays within its memory."""

import concurrent.futures
import contextlib
import json
import resource
import select
from pathlib import Path

import pytest

from harness.api import retry_request
from harness.commands import start_waybill
from harness.events import encode_ndjson, make_event, make_shipment_id, make_timeline
from harness.input_formats import compress_bytes
from harness.memory import read_memory_mib
from harness.raw_http import RawConnection, format_post_header
from harness.units import KIB, MIB
from harness.waiting import wait_until

MAX_NODE_RSS_MIB = 256
MAX_COMMAND_RSS_MIB = 128
# RLIMIT_DATA also counts thread stacks and untouched allocations.
DATA_ALLOWANCE_MIB = 768
RESET_PEAK_RSS_COMMAND = "5"
CLIENT_COUNT = 24
MAX_CONNECTION_COUNT = 4096


@pytest.fixture(autouse=True)
def capped_node(shared_cluster):
    """Cap the memory of node-0, which `api` calls, and check its peak afterwards."""
    pid = shared_cluster.get_pids()["node-0"]
    if resource.prlimit(pid, resource.RLIMIT_DATA)[0] == resource.RLIM_INFINITY:
        limit = int(read_memory_mib(pid, "VmData") + DATA_ALLOWANCE_MIB) * MIB
        resource.prlimit(pid, resource.RLIMIT_DATA, (limit, limit))
    Path(f"/proc/{pid}/clear_refs").write_text(RESET_PEAK_RSS_COMMAND)
    yield
    peak_rss_mib = read_memory_mib(pid, "VmHWM")
    print(f"peak RSS: {peak_rss_mib:.0f} MiB")
    assert 0 < peak_rss_mib < MAX_NODE_RSS_MIB


def write_and_read_event(api):
    [event] = make_timeline(1)
    api.save_events([event])
    assert api.get_latest([event["shipment_id"]]) == {event["shipment_id"]: event}


def assert_all_refused(api, send_request, expected_text, expected_status_code=413):
    """Send many requests at once, while another client writes and reads, and then one alone."""
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(send_request) for _ in range(3 * CLIENT_COUNT)]
        write_and_read_event(api)
        while not all(future.done() for future in futures):
            write_and_read_event(api)
    # Some exceed the node's memory budget before they reach their limit.
    responses = [future.result() for future in futures if future.result().status_code != 429]
    for response in [*responses, retry_request(send_request)]:
        assert expected_text in response.parse_error(expected_status_code)["message"]


def encode_event(**fields):
    return encode_ndjson([make_event(make_shipment_id(), **fields)]).encode()


def test_request_size(api):
    def announce_body():
        with RawConnection(api.url, format_post_header(64 * MIB + 1)) as connection:
            return connection.read_response()

    assert_all_refused(api, announce_body, "67108864 bytes")
    chunk = b"\n" * MIB
    assert_all_refused(api, lambda: api.post_body(iter([chunk] * 65)), "67108864 bytes")


def test_event_size_and_nesting(api):
    large_body = encode_event(description="x" * 20 * MIB)
    assert_all_refused(api, lambda: api.post_body(large_body), "the limit is 1048576")
    nested_body = encode_event(a="VALUE").replace(b'"VALUE"', b"[" * 400_000 + b"]" * 400_000)
    assert_all_refused(api, lambda: api.post_body(nested_body), "64 levels")


def test_latest_id_count(api):
    query = {"shipment_ids": list(range(200_000))}
    assert_all_refused(api, lambda: api.run_query("/v1/shipments/latest", query), "1000 ids")


def test_header_size(api):
    headers = {"Padding": "x" * MIB}
    assert_all_refused(
        api, lambda: api.send_request("GET", "/healthz", headers=headers), "16384 bytes", 431
    )


@pytest.mark.parametrize("encoding", ["gzip", "zstd"])
@pytest.mark.parametrize(
    "unit", [b"\0", b"\n", encode_event(city="x" * KIB)], ids=["zeros", "newlines", "events"]
)
def test_decompression_bomb(api, encoding, unit):
    body = compress_bytes(unit * (32 * MIB // len(unit)), encoding) * 8
    headers = {"Content-Encoding": encoding}
    assert_all_refused(api, lambda: api.post_body(body, headers=headers), "67108864 bytes")


def test_zstd_window(api):
    headers = {"Content-Encoding": "zstd"}
    body = compress_bytes(encode_event(), "zstd", "--long=31")
    assert_all_refused(api, lambda: api.post_body(body, headers=headers), "zstd window")
    bomb = compress_bytes(b" " * 65 * MIB, "zstd", "--long=23")
    assert_all_refused(api, lambda: api.post_body(bomb, headers=headers), "67108864 bytes")


def test_csv_that_repeats_a_long_column_name(api):
    body = f"shipment_id,event_time,{'n' * 200 * KIB}\n" + "a,1772716680000,x\n" * 10_000
    assert_all_refused(api, lambda: api.post_body(body, "text/csv"), "stored form")


def raise_descriptor_limit():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def test_connection_count(api):
    raise_descriptor_limit()
    request = b"GET /healthz HTTP/1.1\r\nPadding: " + b"x" * 15 * KIB + b"\r\n\r\n"
    with contextlib.ExitStack() as stack:
        connections = []
        for _ in range(MAX_CONNECTION_COUNT + 1):
            connections.append(stack.enter_context(RawConnection(api.url, request)))
            if (response := connections[-1].read_response()).status_code != 200:
                break
        assert "4096 connections" in response.parse_error(503)["message"]
        assert len(connections) > MAX_CONNECTION_COUNT - CLIENT_COUNT
        connections[0].socket.sendall(request)
        connections[0].read_response().parse_json()
    write_and_read_event(api)


def test_connections_keep_no_input_of_earlier_requests(api):
    raise_descriptor_limit()
    names = ["Content-Type", "Content-Encoding", "Authorization", "Waybill-Token", "Sec-Fetch-Dest"]
    requests = [f"GET /healthz HTTP/1.1\r\n{name}: {'x' * 15 * KIB}\r\n\r\n" for name in names]
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_CONNECTION_COUNT - CLIENT_COUNT):
            connection = stack.enter_context(RawConnection(api.url, "".join(requests).encode()))
            for _ in requests:
                connection.read_response().parse_json()
    write_and_read_event(api)


def test_stalled_uploads_yield_to_other_clients(api):
    large_body = encode_event() + b"\n" * 32 * MIB
    with contextlib.ExitStack() as stack:
        uploads = []
        # Together they hold the budget for large requests, and then the allowance for small ones.
        for size in [40 * MIB] * 2 + [512 * KIB] * 16:
            header = format_post_header(size, {"Expect": "100-continue"})
            upload = stack.enter_context(RawConnection(api.url, header))
            if upload.read_response().status_code == 100:
                upload.socket.sendall(b"\n" * (size - 1))
                uploads.append(upload)
        write_and_read_event(api)
        assert retry_request(lambda: api.post_body(large_body)).parse_json()["inserted"] == 1
        assert "stalled" in json.loads(uploads[0].read_response().body)["error"]["message"]


def test_stalled_and_trickling_uploads_time_out(api):
    first_bytes = [b"POST /v1/eve", format_post_header(100 * KIB) + b"\n" * 50 * KIB]
    with contextlib.ExitStack() as stack:
        uploads = [stack.enter_context(RawConnection(api.url, data)) for data in first_bytes * 100]
        trickling_sockets = [upload.socket for upload in uploads[:100]]

        def send_one_byte():
            write_and_read_event(api)
            for answered_socket in select.select(trickling_sockets, [], [], 0)[0]:
                trickling_sockets.remove(answered_socket)
            for trickling_socket in trickling_sockets:
                trickling_socket.sendall(b"x")
            return not trickling_sockets

        wait_until(send_one_byte, "an answer to each upload", poll_interval_seconds=0.5)
        for upload in uploads:
            upload.read_response().parse_error(408)


@pytest.mark.parametrize(
    ("head", "template", "tail"),
    [
        ("[", '{"shipment_id":"%s","event_time":1772716680000,"city":"%s"},', "%s]"),
        ("shipment_id,event_time,city\n", "%s,1772716680000,%s\n", "%s\n"),
    ],
    ids=["json", "csv"],
)
def test_command_streams_in_constant_memory(api, tmp_path, head, template, tail):
    record = template % (make_shipment_id(), "x" * 10 * KIB)
    with start_waybill(tmp_path / "ingest", "ingest", "-", "--endpoint", api.url) as command:
        command.process.stdin.write(head.encode())
        for _ in range(30):
            command.process.stdin.write(record.encode() * 1000)
        assert read_memory_mib(command.process.pid, "VmHWM") < MAX_COMMAND_RSS_MIB
        command.process.stdin.write((tail % record[:-1]).encode())
        command.process.stdin.close()
        command.wait_for_exit()
    assert "Saved 30001 events" in command.read_stdout()
