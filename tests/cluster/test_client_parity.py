"""The commands and the Python client pass the same fault tests."""

import contextlib
import functools
import json
import socket
import urllib.parse

import pytest

from harness.cluster import reserve_cluster
from harness.commands import run_waybill, start_waybill
from harness.events import decode_ndjson, encode_ndjson, make_batch, make_event, make_shipment_id
from harness.mock_server import format_response, serve_responses
from harness.python_client import waybill
from harness.relay import flip_bit, relay_connections
from harness.waiting import TIMEOUT_SECONDS, wait_until

UNAVAILABLE_RESPONSE = format_response(
    json.dumps({"error": {"message": "no quorum", "retryable": True, "retry_after_ms": 1}}), 503
)


class ClientError(Exception):
    pass


class CommandClient:
    def __init__(self, endpoints, api_key=None, ca_path=None, timeout_seconds=TIMEOUT_SECONDS):
        self.flags = ["--endpoint", endpoints, f"--timeout={timeout_seconds}"]
        self.flags += ["--ca-file", ca_path] if ca_path else []
        self.environment = {"WAYBILL_API_KEY": api_key} if api_key else {}

    def run_command(self, *arguments, **options):
        options |= {"environment": self.environment, "expected_exit_code": None}
        result = run_waybill(*arguments, *self.flags, **options)
        if result.returncode != 0:
            raise ClientError(result.stderr)
        return result.stdout

    def write_events(self, events):
        output = self.run_command("ingest", "-", "--json", input_text=encode_ndjson(events))
        return json.loads(output)["inserted"]

    def export_events(self):
        return decode_ndjson(self.run_command("export", "--consistency=strong"))

    @contextlib.contextmanager
    def start_writer(self, directory):
        """Yield a function that starts a write in one long-lived client."""
        arguments = directory / "ingest", "ingest", "-", *self.flags
        with start_waybill(*arguments, environment=self.environment) as command:

            def start_write(events):
                command.process.stdin.write(encode_ndjson(events).encode())
                command.process.stdin.flush()

            yield start_write
            command.process.stdin.close()
            command.wait_for_exit()


class PythonClient:
    def __init__(self, endpoints, api_key=None, ca_path=None, timeout_seconds=TIMEOUT_SECONDS):
        self.client = waybill.Client(
            endpoints, api_key, ca_file=ca_path, timeout=timeout_seconds, discover_nodes=False
        )

    def write_events(self, events):
        try:
            return self.client.write_events(events).inserted
        except waybill.WaybillError as error:
            raise ClientError(error) from error

    def export_events(self):
        request = waybill.connections.Request("GET", "/v1/export", {"consistency": "strong"})
        try:
            return list(waybill.export.stream_events(self.client._session, request))
        except waybill.WaybillError as error:
            raise ClientError(error) from error

    @contextlib.contextmanager
    def start_writer(self, _directory):
        yield self.write_events


@pytest.fixture(params=[CommandClient, PythonClient])
def create_client(request):
    return request.param


@pytest.fixture(scope="module")
def secured_cluster(tmp_path_factory):
    with reserve_cluster(tmp_path_factory.mktemp("secured") / "cluster") as cluster:
        cluster.bring_up("--shards", 1, "--secure")
        yield cluster


def format_counts(inserted_count):
    return format_response(json.dumps({"inserted": inserted_count, "duplicates": 0, "token": "t"}))


def format_export(body, cursor_format="e1"):
    headers = f"Waybill-Progress: 1\r\nWaybill-Cursor-Format: {cursor_format}\r\n"
    return format_response(body).replace(b"\r\n", f"\r\n{headers}".encode(), 1)


def wait_for_events(api, events):
    ids = [event["shipment_id"] for event in events]
    wait_until(lambda: list(api.get_latest(ids).values()) == events, "the events", 30)


@pytest.mark.parametrize(
    "failure",
    [
        UNAVAILABLE_RESPONSE,
        b"",
        format_response('{"inserted": 2', missing_byte_count=9),
        *(format_response("<html>", code) for code in (408, 429, 502, 504)),
    ],
    ids=["503", "closed", "truncated", "408", "429", "502", "504"],
)
def test_write_is_repeated(create_client, failure):
    responses = [failure, failure, format_counts(2)]
    with serve_responses(lambda _target, _body: responses.pop(0)) as url:
        assert create_client(url).write_events(make_batch(2)) == 2


@pytest.mark.parametrize(
    ("response", "cause"),
    [
        (UNAVAILABLE_RESPONSE, "no quorum"),
        (format_response("<html>"), "malformed|not JSON"),
        (format_response("{}"), "malformed"),
        (format_counts(1), "malformed"),
    ],
    ids=["503", "html", "empty", "miscounted"],
)
def test_unconfirmed_write_fails(create_client, response, cause):
    with (
        serve_responses(lambda _target, _body: response) as url,
        pytest.raises(ClientError, match=cause),
    ):
        create_client(url, timeout_seconds=0.3).write_events(make_batch(2))


def test_write_passes_an_endpoint_that_is_down(create_client):
    with socket.socket() as port, serve_responses(lambda _target, _body: format_counts(1)) as url:
        port.bind(("127.0.0.1", 0))
        endpoints = "{},http://{}:{}".format(url, *port.getsockname())
        assert all(create_client(endpoints).write_events(make_batch(1)) for _ in range(4))


@pytest.mark.parametrize(
    "response",
    [format_response(""), format_export('\t{"shipment_id": '), format_export("\t")],
    ids=["empty", "partial line", "no end byte"],
)
def test_incomplete_export_fails(create_client, response):
    with serve_responses(lambda _target, _body: response) as url, pytest.raises(ClientError):
        create_client(url, timeout_seconds=0.3).export_events()


def test_progress_byte_may_be_anywhere(create_client):
    events = [make_event("S1", box={"side": 1}), make_event("S2")]
    text = "".join(json.dumps(event, separators=(",", ":")) + "\n" for event in events)
    response = format_export("\t" + "\t".join(text) + "\t\r")
    with serve_responses(lambda _target, _body: response) as url:
        assert create_client(url).export_events() == events


def test_broken_export_of_a_limited_key_keeps_equal_lines(create_client, secured_cluster):
    admin_api, customer_id = secured_cluster.get_api(), make_shipment_id()
    statuses = ["loaded", "held", "loaded", "loaded", "held"]
    admin_api.save_events(
        [
            make_event(customer_id, second, customer_id=customer_id, status=status, piece=index)
            for second in range(2)
            for index, status in enumerate(statuses)
        ]
    )
    limit = {"role": "read", "where": {"customer_id": customer_id}, "fields": ["status"]}
    api = admin_api.copy_with_key(admin_api.run_query("/v1/keys", limit).parse_json()["key"])
    line_limits = [1, 3, 4, 7]

    def forward_some_lines(target, _body):
        parameters = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(target).query))
        response = api.get_response("/v1/export", **parameters)
        lines = response.body.decode().splitlines(keepends=True)
        body = "".join(lines[: line_limits.pop(0)] if line_limits else [*lines, "\r"])
        return format_export("\t" + body, response.headers["Waybill-Cursor-Format"])

    with serve_responses(forward_some_lines) as url:
        assert [event["status"] for event in create_client(url).export_events()] == statuses * 2


# The record's type, the message's random value, the certificate, and the data.
@pytest.mark.parametrize("offset", [0, 20, 400, 20_000])
def test_damaged_tls_reply_is_repeated(create_client, secured_cluster, offset):
    api = secured_cluster.get_api()
    api.save_events(make_batch(300))
    transform = functools.partial(flip_bit, damaged_offset=offset)
    with relay_connections(api.url, transform_reply=transform) as url:
        client = create_client(url, api.api_key, secured_cluster.ca_path)
        assert client.export_events() == api.export_events()


def test_untrusted_endpoint_is_final_only_without_another(create_client, secured_cluster):
    untrusted_url = secured_cluster.get_api().url
    with pytest.raises(ClientError, match=r"(?i)certificate"):
        create_client(untrusted_url).write_events(make_batch(1))
    responses = [UNAVAILABLE_RESPONSE] * 6 + [format_counts(1)]
    with serve_responses(lambda _target, _body: responses.pop(0)) as url:
        assert create_client(f"{url},{untrusted_url}").write_events(make_batch(1)) == 1


def test_replaced_ca_file_is_read(create_client, secured_cluster, tmp_path):
    run_waybill("certs", "create", "--node=127.0.0.1", "--ca-dir", tmp_path / "other")
    api, ca_path = secured_cluster.get_api(), tmp_path / "other/ca.pem"

    def replace_ca_file(_offset, data):
        ca_path.write_text(secured_cluster.ca_path.read_text())
        return data

    with relay_connections(api.url, transform_request=replace_ca_file) as url:
        assert create_client(url, api.api_key, ca_path).write_events(make_batch(1)) == 1


def test_no_write_goes_to_another_cluster(create_client, api, new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    other_api = new_cluster.get_api()
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as relay_stack:
        url = relay_stack.enter_context(relay_connections(api.url))
        start_write = stack.enter_context(create_client(f"{api.url},{url}").start_writer(tmp_path))
        start_write(events := make_batch(1))
        wait_for_events(api, events)
        start_write(events := make_batch(1))
        wait_for_events(api, events)
        relay_stack.close()
        port = urllib.parse.urlsplit(url).port
        stack.enter_context(relay_connections(other_api.url, port=port))
        for _ in range(12):
            start_write(events := make_batch(1))
            wait_for_events(api, events)
    assert other_api.export_events() == []
