"""Every input format, compression and transfer style, through the API and `waybill ingest`."""

import contextlib
import json
import socket
import ssl

import pytest

from harness.api import build_timeline_path
from harness.commands import BINARY_PATH, run_waybill, start_command, start_waybill
from harness.credentials import get_credentials
from harness.events import (
    assert_stored_once,
    encode_ndjson,
    make_batch,
    make_event,
    make_shipment_id,
    make_timeline,
)
from harness.input_formats import CONTENT_TYPES, FILE_SUFFIXES, compress_bytes, encode_events
from harness.raw_http import RawConnection, format_post_header
from harness.units import KIB
from harness.waiting import wait_until


def make_varied_batch(event_count):
    return make_batch(event_count, city='Köln, "Süd"', weight_kg=1.25, zip="02108")


@pytest.mark.parametrize("encoding", FILE_SUFFIXES)
@pytest.mark.parametrize("format_name", CONTENT_TYPES)
def test_api_and_command_agree(shared_cluster, api, tmp_path, format_name, encoding):
    events = make_varied_batch(400)
    lines = [*events[:300], events[0] | {"event_time": "20260305 101907"}, *events[300:]]
    data = encode_events(lines, format_name).encode()
    # Two members or frames.
    body = compress_bytes(data[:1000], encoding) + compress_bytes(data[1000:], encoding)
    line = 301 if format_name == "ndjson" else 302
    content_type, headers = CONTENT_TYPES[format_name], {"Content-Encoding": encoding}

    message = api.post_body(body, content_type, headers).parse_error(400)["message"]
    assert message.startswith(f"line {line}")
    assert all(text in message for text in ("event_time", "20260305 101907", "RFC 3339"))
    chunks = (body[offset : offset + KIB] for offset in range(0, len(body), KIB))
    result = api.post_body(chunks, content_type, headers, on_invalid="report").parse_json()
    assert result["inserted"] == len(events)
    rejection = {"line": line, "field": "event_time", "message": message}
    assert result["rejected"] == [{"index": 300} | rejection]
    assert_stored_once(api.export_events(), events)

    for name in (f"events.{format_name.upper()}{FILE_SUFFIXES[encoding]}", "no-extension"):
        path = tmp_path / name
        path.write_bytes(body)
        flags = ("--batch-size=70", "--on-invalid=report")
        summary = shared_cluster.run_json_command("ingest", path, *flags)
        assert (summary["inserted"], summary["duplicates"]) == (0, len(events))
        assert summary["rejected"] == [
            rejection | {"file": str(path), "message": f"{path}: {message}"}
        ]


def test_spreadsheet_export(shared_cluster, api, tmp_path):
    shipment_id = make_shipment_id()
    text = (
        "sep=;\r\nShipment ID;EVENT_TIME;Status;weight_kg;note\r\n"
        f'{shipment_id};2026-03-05 01:00:00;in_transit;12,5;"Tor 4\nSüd"\r\n;;;;\r\n'
        f"{shipment_id};2026-03-05 01:00:01;in_transit;1,250;\r\n"
    )
    body = text.encode("utf-16")
    error = api.post_body(body, "text/csv", timezone="Europe/Berlin").parse_error(400)
    assert error["message"].startswith('line 6: field "weight_kg": "1,250" is ambiguous')
    error = api.post_body(text.encode("cp1252"), "text/csv").parse_error(400)
    assert error["message"].startswith("line 3: the text is not valid UTF-8 at byte 0xfc")
    path = tmp_path / "export.txt"
    path.write_bytes(body)
    shared_cluster.run_command("ingest", path, "--timezone=Europe/Berlin", "--decimal-comma")
    assert api.get_timeline(shipment_id)["events"] == [
        make_event(shipment_id, 0, weight_kg=12.5, note="Tor 4\nSüd"),
        make_event(shipment_id, 1, weight_kg=1.25),
    ]


@pytest.mark.parametrize("prefix", ["a/b?c#d", "100% +x&y=", "深圳 📦", 'q"\\\t,', "../..", "-x"])
def test_any_shipment_id_works_on_every_path(api, prefix):
    event = make_event(shipment_id := prefix + make_shipment_id())
    results = [
        api.post_body(encode_events([event], name).encode(), content_type).parse_json()
        for name, content_type in CONTENT_TYPES.items()
    ]
    assert [result["inserted"] for result in results] == [1, 0, 0]
    assert api.get_timeline(shipment_id)["events"] == [event]
    assert api.get_latest([shipment_id]) == {shipment_id: event}
    assert_stored_once(api.export_events(), [event])
    flags = ("--json", "--endpoint", api.url, "--token", results[0]["token"])
    assert json.loads(run_waybill("get", *flags, "--", shipment_id).stdout)["events"] == [event]


def test_expect_continue(api):
    body = encode_ndjson(make_timeline(1)).encode()
    expect = {"Expect": "100-continue"}
    with RawConnection(api.url, format_post_header(len(body), expect)) as connection:
        assert connection.read_response().status_code == 100
        connection.socket.sendall(body)
        assert connection.read_response().parse_json()["inserted"] == 1
    for header, expected_status_code in [
        (format_post_header(65 << 20, expect), 413),
        (format_post_header(9, expect | {"Content-Type": "text/xml"}), 415),
        (format_post_header(9, expect | {"Content-Encoding": "br"}), 415),
        (format_post_header(9, expect, "/v1/event"), 404),
        (format_post_header(9, expect, "/v1/export"), 405),
        (format_post_header(9, expect, "/v1/events?timezone=Mars/Base"), 400),
        (format_post_header(9, expect, "/v1/events?on_invalid=skip"), 400),
    ]:
        with RawConnection(api.url, header) as connection:
            connection.read_response().parse_error(expected_status_code)


def test_half_closed_client_gets_every_response(api):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, index, description="x" * 3000) for index in range(1000)]
    body = encode_ndjson(events).encode()
    lookup = f"GET {build_timeline_path(shipment_id)}?consistency=strong HTTP/1.1\r\n\r\n".encode()
    for last_bytes, last_status_code in [(b"", None), (b"GET /hea", None), (b"?\r\n\r\n", 400)]:
        requests = format_post_header(len(body)) + body + 3 * lookup + last_bytes
        with RawConnection(api.url, requests) as connection:
            connection.socket.shutdown(socket.SHUT_WR)
            result = connection.read_response().parse_json()
            assert result["inserted"] + result["duplicates"] == len(events)
            for _ in range(3):
                assert connection.read_response().parse_json()["events"] == events
            if last_status_code is not None:
                connection.read_response().parse_error(last_status_code)
            assert connection.reader.read() == b""
    with RawConnection(api.url, b"GET /v1/export HTTP/1.1\r\n\r\n") as connection:
        connection.socket.shutdown(socket.SHUT_WR)
        assert connection.reader.read().endswith(b"}\n\r\n0\r\n\r\n")


def send_over_tls_and_half_close(api, request, sends_close_notify):
    """Return the plaintext that the server sends until it closes the connection."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = get_credentials(api.url).create_tls_context()
    with RawConnection(api.url) as connection:
        session = context.wrap_bio(incoming, outgoing, False, connection.socket.getpeername()[0])
        while session.version() is None:
            try:
                session.do_handshake()
            except ssl.SSLWantReadError:
                connection.socket.sendall(outgoing.read())
                assert incoming.write(connection.reader.read1()) > 0
        session.write(request)
        if sends_close_notify:
            with pytest.raises(ssl.SSLWantReadError):
                session.unwrap()
        connection.socket.sendall(outgoing.read())
        if not sends_close_notify:
            connection.socket.shutdown(socket.SHUT_WR)
        incoming.write(connection.reader.read())
    plaintext = b""
    with contextlib.suppress(ssl.SSLZeroReturnError):
        while record := session.read():
            plaintext += record
    return plaintext


def test_half_closed_tls_client_gets_its_response(new_cluster):
    new_cluster.bring_up("--shards", 1, "--secure")
    api = new_cluster.get_api()
    for sends_close_notify in (False, True):
        body = encode_ndjson(make_timeline(2)).encode()
        request = format_post_header(len(body), api.build_headers()) + body
        response = send_over_tls_and_half_close(api, request, sends_close_notify)
        assert response.startswith(b"HTTP/1.1 200 OK\r\n")
        assert json.loads(response.partition(b"\r\n\r\n")[2])["inserted"] == 2


def test_truncated_upload_saves_nothing(api):
    events = make_timeline(1)
    body = encode_ndjson(events).encode()
    with RawConnection(api.url, format_post_header(len(body) + 1) + body) as connection:
        connection.socket.shutdown(socket.SHUT_WR)
        assert connection.reader.read() == b""
    assert api.get_timeline(events[0]["shipment_id"])["events"] == []


@pytest.mark.parametrize("format_name", ["json", "csv"])
def test_command_sends_the_events_of_an_open_pipe(api, tmp_path, format_name):
    events = make_timeline(3)
    text = encode_events(events, format_name)
    with start_waybill(tmp_path / "ingest", "ingest", "-", "--endpoint", api.url) as command:
        # The last event is incomplete.
        command.process.stdin.write(text[:-5].encode())
        command.process.stdin.flush()
        wait_until(
            lambda: api.get_timeline(events[0]["shipment_id"])["events"] == events[:2], "two events"
        )
        command.process.stdin.write(text[-5:].encode())
        command.process.stdin.close()
        command.wait_for_exit()
    assert api.get_timeline(events[0]["shipment_id"])["events"] == events


def test_command_saves_the_members_before_a_truncated_one(shared_cluster, api, tmp_path):
    timeline = make_timeline(60)
    events, lines = timeline[:50], encode_events(timeline, "csv").encode().splitlines(keepends=True)
    members = [compress_bytes(b"".join(piece), "gzip") for piece in (lines[:51], lines[51:])]
    path = tmp_path / "events.csv.gz"
    path.write_bytes(b"".join(members)[:-4])
    result = shared_cluster.run_command("ingest", path, "--json", expected_exit_code=1)
    assert f"{path}: line 52: invalid gzip data: it is truncated" in result.stderr
    assert json.loads(result.stdout)["saved_before"] == {"file": str(path), "line": 52}
    assert api.get_timeline(events[0]["shipment_id"])["events"] == events


@pytest.mark.parametrize(("encoding", "checksum_offset"), [("gzip", -8), ("zstd", -4)])
def test_command_saves_nothing_of_a_file_that_fails_its_checksum(
    shared_cluster, api, tmp_path, encoding, checksum_offset
):
    events = make_timeline(5000)
    data = bytearray(compress_bytes(encode_ndjson(events).encode(), encoding))
    data[checksum_offset] ^= 1
    path = tmp_path / "events"
    path.write_bytes(data)
    result = shared_cluster.run_command("ingest", path, "--json", expected_exit_code=1)
    assert f"invalid {encoding} data" in result.stderr
    assert json.loads(result.stdout)["saved_before"] == {"file": str(path), "line": 1}
    assert api.get_timeline(events[0]["shipment_id"])["events"] == []


@pytest.mark.parametrize("padding_size", [1, 512, 300 * KIB])
def test_zero_padding_after_gzip_is_ignored(shared_cluster, api, tmp_path, padding_size):
    events = make_timeline(50)
    member = compress_bytes(encode_ndjson(events).encode(), "gzip")
    body, headers = member + bytes(padding_size), {"Content-Encoding": "gzip"}
    path = tmp_path / "events.gz"
    path.write_bytes(body)
    assert shared_cluster.run_json_command("ingest", path)["inserted"] == len(events)
    content_type = CONTENT_TYPES["ndjson"]
    assert api.post_body(body, content_type, headers).parse_json()["duplicates"] == len(events)
    error = api.post_body(body + member, content_type, headers).parse_error(400)
    assert "data follows the zero padding" in error["message"]


def test_command_reads_a_closed_standard_input_as_empty(api, tmp_path):
    command_line = ["sh", "-c", 'exec "$0" ingest - --endpoint "$1" <&-', BINARY_PATH, api.url]
    with start_command(tmp_path / "ingest", command_line) as command:
        command.wait_for_exit()
    assert "Saved 0 events" in command.read_stdout()


def test_command_reports_an_oversized_event(shared_cluster, api):
    events = make_timeline(2)
    text = encode_ndjson([events[0], events[0] | {"city": "x" * 3000 * KIB}, events[1]])
    result = shared_cluster.run_command("ingest", "-", input_text=text, expected_exit_code=1)
    assert "standard input: line 2: the event has 3072" in result.stderr
    summary = shared_cluster.run_json_command("ingest", "-", "--on-invalid=report", input_text=text)
    assert [entry["line"] for entry in summary["rejected"]] == [2]
    assert api.get_timeline(events[0]["shipment_id"])["events"] == events
