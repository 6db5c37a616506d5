"""The commands across lost replies, damaged TLS records, hung nodes and a new CA."""

import contextlib
import functools
import json
import socket
import threading

import pytest

from harness.cluster import reserve_cluster
from harness.commands import run_on_terminal, run_waybill, run_waybill_json, start_waybill
from harness.events import encode_ndjson, make_batch, make_event, make_shipment_id
from harness.mock_server import format_response, serve_responses
from harness.relay import flip_bit, relay_connections
from harness.waiting import wait_until


@pytest.fixture(scope="module")
def secured_cluster(tmp_path_factory):
    with reserve_cluster(tmp_path_factory.mktemp("secured") / "cluster") as cluster:
        cluster.bring_up("--shards", 1, "--secure")
        yield cluster


def test_damaged_tls_record_is_retried(secured_cluster):
    url, events = secured_cluster.get_api().url, make_batch(1000)
    flags = "--ca-file", secured_cluster.ca_path, "--api-key-file", secured_cluster.admin_key_path
    with relay_connections(url, transform_request=flip_bit) as relay_url:
        result = run_waybill(
            "ingest", "-", "--endpoint", relay_url, *flags, input_text=encode_ndjson(events)
        )
    assert "retrying" in result.stderr
    with relay_connections(url, transform_reply=flip_bit) as relay_url:
        result = run_waybill("export", "--consistency=strong", "--endpoint", relay_url, *flags)
    assert "damaged" in result.stderr
    assert all(result.stdout.count(event["shipment_id"]) == 1 for event in events)


@pytest.mark.parametrize("transform_name", ["transform_request", "transform_reply"])
def test_damaged_tls_handshake_is_retried(secured_cluster, transform_name):
    url = secured_cluster.get_api().url
    flags = "--ca-file", secured_cluster.ca_path, "--api-key-file", secured_cluster.admin_key_path
    # The record's type and version, the message's type, its random value and its session id.
    for offset in 0, 1, 5, 20, 50:
        transform = functools.partial(flip_bit, damaged_offset=offset)
        with relay_connections(url, **{transform_name: transform}) as relay_url:
            assert "retrying" in run_waybill("export", "--endpoint", relay_url, *flags).stderr


def test_running_ingest_reads_a_replaced_ca_file(secured_cluster, tmp_path):
    run_waybill("certs", "create", "--node=127.0.0.1", "--ca-dir", tmp_path / "other")
    ca_path = tmp_path / "other/ca.pem"
    flags = "--ca-file", ca_path, "--api-key-file", secured_cluster.admin_key_path
    has_request = threading.Event()

    def handle_request(_target, _body):
        has_request.set()
        return format_response('{"inserted": 1, "duplicates": 0, "token": "t"}')

    # The first file reaches only the mock, which shows that the command has loaded its CA.
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as mock_stack:
        mock_url = mock_stack.enter_context(serve_responses(handle_request))
        endpoints = f"{mock_url},{secured_cluster.get_api().url}"
        command = stack.enter_context(
            start_waybill(tmp_path / "ingest", "ingest", "-", "--endpoint", endpoints, *flags)
        )
        command.process.stdin.write(encode_ndjson(make_batch(1)).encode())
        command.process.stdin.flush()
        wait_until(has_request.is_set, "the first batch")
        mock_stack.close()
        ca_path.write_text(secured_cluster.ca_path.read_text())
        command.process.stdin.write(encode_ndjson(make_batch(1)).encode())
        command.process.stdin.close()
        command.wait_for_exit()
    assert "Saved 2 events" in command.read_stdout()


def test_running_bench_reads_a_replaced_ca_file(secured_cluster, tmp_path):
    run_waybill("certs", "create", "--node=127.0.0.1", "--ca-dir", tmp_path / "other")
    ca_path = tmp_path / "other/ca.pem"
    flags = "--ca-file", ca_path, "--api-key-file", secured_cluster.admin_key_path
    load_flags = "--verify", "--duration=1", "--events-per-second=1000", "--lookups-per-second=10"

    def replace_ca_file(_offset, data):
        ca_path.write_text(secured_cluster.ca_path.read_text())
        return data

    with relay_connections(secured_cluster.get_api().url, transform_request=replace_ca_file) as url:
        run_waybill("bench", "--endpoint", url, *flags, *load_flags)


def test_untrusted_endpoint_does_not_end_the_retries_of_another(secured_cluster):
    # Each delay exceeds the time for which a failed endpoint is skipped.
    responses = [format_response('{"error": {"retry_after_ms": 1100}}', 503)] * 3
    responses.append(format_response('{"inserted": 1, "duplicates": 0, "token": "t"}'))
    with serve_responses(lambda _target, _body: responses.pop(0)) as mock_url:
        endpoints = f"{mock_url},{secured_cluster.get_api().url}"
        text = encode_ndjson(make_batch(1))
        run_waybill("ingest", "-", "--endpoint", endpoints, input_text=text)
    assert not responses


def test_query_fails_over_from_a_hung_endpoint():
    response = format_response('{"events": []}')
    with (
        socket.create_server(("127.0.0.1", 0)) as hung_listener,
        serve_responses(lambda _target, _body: response) as mock_url,
    ):
        hung_url = f"http://127.0.0.1:{hung_listener.getsockname()[1]}"
        endpoints = f"{hung_url},{mock_url},{hung_url}"  # The second is tried last.
        flags = "--timeout=5", "--attempt-timeout-ms=100", "--query-timeout-ms=5000"
        assert run_waybill_json("query", "--endpoint", endpoints, *flags) == {"events": []}


def test_failed_ingest_reports_the_events_that_a_503_has_confirmed():
    reply = {"inserted": 2, "duplicates": 0, "token": "t", "unsaved": [1]}
    response = format_response(json.dumps(reply | {"error": {"message": "no quorum"}}), 503)
    with serve_responses(lambda _target, _body: response) as url:
        text = encode_ndjson(make_batch(3))
        result = run_waybill_json(
            "ingest", "-", "--endpoint", url, "--timeout=0", input_text=text, expected_exit_code=1
        )
    assert (result["inserted"], result["duplicates"], result["token"]) == (2, 0, "t")


def test_csv_from_a_terminal_is_not_stored_as_an_altered_copy(secured_cluster):
    shipment_id = make_shipment_id()
    secured_cluster.get_api().save_events([make_event(shipment_id, description="two\nlines")])
    text = run_on_terminal(
        "get", shipment_id, "--csv", "--consistency=strong", "--dir", secured_cluster.directory
    )
    text = text[text.index("shipment_id,") :]
    result = secured_cluster.run_command("ingest", "-", input_text=text, expected_exit_code=1)
    assert "printed to a terminal" in result.stderr


def test_every_refusal_is_in_the_audit_log(secured_cluster):
    key = secured_cluster.create_key("metrics")
    api = secured_cluster.get_api().copy_with_key(key["key"])
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 200, "the new key")
    request_count = 300  # Other messages are suppressed after 200.
    for _ in range(request_count):
        api.send_request("GET", "/v1/export").parse_error(403)

    def count_refusals():
        lines = secured_cluster.read_log("node-0").splitlines()
        return sum("refused an export" in line and key["id"] in line for line in lines)

    wait_until(lambda: count_refusals() == request_count, "a line for each refusal")


def test_first_key_is_shown_although_its_reply_is_lost(new_cluster):
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    with relay_connections(api.url, transform_reply=lambda _offset, _data: None) as relay_url:
        key = run_waybill_json("keys", "create", "--role=admin", "--endpoint", relay_url)
    api = api.copy_with_key(key["key"])
    listed_keys = api.get_response("/v1/keys").parse_json()["keys"]
    assert [listed["id"] for listed in listed_keys] == [key["id"]]


def test_first_key_is_shown_although_the_command_has_another_clusters_key(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    path = tmp_path / "other.key"
    path.write_text("wbk_" + "0" * 64)
    with relay_connections(api.url, transform_reply=lambda _offset, _data: None) as relay_url:
        flags = "--role=admin", "--endpoint", relay_url, "--api-key-file", path
        key = run_waybill_json("keys", "create", *flags)
    listed_keys = api.copy_with_key(key["key"]).get_response("/v1/keys").parse_json()["keys"]
    assert [listed["id"] for listed in listed_keys] == [key["id"]]


def test_refused_creation_saves_no_key(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    api = new_cluster.get_api()
    run_waybill("keys", "create", "--role=admin", "--endpoint", api.url)
    wait_until(lambda: api.send_request("GET", "/metrics").status_code == 401, "the first key")
    new_cluster.kill_processes(*new_cluster.list_processes("coordinator"))
    unknown_api = api.copy_with_key("wbk_" + "0" * 64)
    wait_until(lambda: unknown_api.send_request("GET", "/metrics").status_code == 503, "a 503")
    path = tmp_path / "admin.key"
    flags = "--role=admin", "--output", path, "--endpoint", api.url
    result = run_waybill("keys", "create", *flags, expected_exit_code=1)
    assert "requires an API key" in result.stderr
    assert not path.exists()


def test_first_key_is_shown_if_its_creation_is_unconfirmed(tmp_path):
    path = tmp_path / "admin.key"
    with serve_responses(lambda _target, _body: b"") as url:
        flags = "--role=admin", "--output", path, "--endpoint", url, "--timeout=0"
        result = run_waybill("keys", "create", *flags, expected_exit_code=1)
    assert "may have been created" in result.stderr
    assert path.read_text().startswith("wbk_")
