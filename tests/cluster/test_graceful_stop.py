"""SIGTERM and SIGINT: a stop finishes what is in flight, and clients of other nodes see nothing."""

import contextlib
import http.client
import signal
import time

import pytest

from harness.api import NDJSON_CONTENT_TYPE, RETRYABLE_STATUS_CODES, Api, Response
from harness.commands import start_waybill
from harness.events import assert_stored_once, encode_ndjson, make_batch
from harness.ports import reserve_ports
from harness.recorded_load import record_load
from harness.scenarios import list_replicas_writer_first
from harness.waiting import wait_until

STOP_MESSAGE = "stopping on a signal"
# It has no body, which a node refuses until it has registered.
READINESS_REQUEST = b"GET /readyz HTTP/1.1\r\n\r\n"


@contextlib.contextmanager
def start_request(api, request):
    """Yield an accepted connection on which all but the last byte of request has been sent."""
    with contextlib.closing(api.open_connection()) as connection:
        connection.request("GET", "/healthz")
        response = connection.getresponse()
        assert response.status == 200 and response.read()
        connection.send(request[:-1])
        yield connection


def finish_request(connection, request):
    connection.send(request[-1:])
    response = http.client.HTTPResponse(connection.sock)
    response.begin()
    return Response(response.status, response.headers, response.read())


@pytest.fixture
def busy_node(tmp_path):
    """A node without a coordinator, and its connection with an unfinished /readyz request."""
    with (
        reserve_ports() as port,
        start_waybill(
            tmp_path / "node",
            *("node", "--name=alpha", "--rack=a", f"--data-dir={tmp_path / 'data'}"),
            f"--http-listen=127.0.0.1:{port}",
            f"--listen=127.0.0.1:{port + 1}",
            f"--coordinators=127.0.0.1:{port + 2}",
        ) as node,
    ):
        wait_until(lambda: "waiting to register" in node.read_stderr(), "a listening node")
        with start_request(Api(f"http://127.0.0.1:{port}"), READINESS_REQUEST) as connection:
            yield node, connection


def begin_stop(node, signal_number=signal.SIGTERM):
    node.process.send_signal(signal_number)
    wait_until(lambda: STOP_MESSAGE in node.read_stderr(), "the start of the stop")


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_stopping_node_fails_readiness_and_exits_after_its_last_response(busy_node, signal_number):
    node, connection = busy_node
    begin_stop(node, signal_number)
    response = finish_request(connection, READINESS_REQUEST)
    assert "stopping" in response.parse_error(503)["message"]
    assert response.headers["Connection"] == "close"
    node.wait_for_exit(0)
    assert "stopping before" not in node.read_stderr()


def test_stalled_request_does_not_prevent_the_exit(busy_node):
    node, _ = busy_node
    begin_stop(node)
    node.wait_for_exit(0)
    assert "stopping before the HTTP requests" in node.read_stderr()


def test_second_signal_ends_the_stop(busy_node):
    node, _ = busy_node
    begin_stop(node)
    node.process.send_signal(signal.SIGTERM)
    node.wait_for_exit(1)
    assert "second signal" in node.read_stderr()


def test_stopping_writer_saves_the_batch_that_it_is_receiving(cluster):
    cluster.get_api().save_events(make_batch(100))
    writer_name, other_name, _ = list_replicas_writer_first(cluster, 0)
    events = make_batch(100)
    body = encode_ndjson(events).encode()
    headers = f"Content-Type: {NDJSON_CONTENT_TYPE}\r\nContent-Length: {len(body)}\r\n"
    request = f"POST /v1/events HTTP/1.1\r\n{headers}\r\n".encode() + body
    with start_request(cluster.get_api(writer_name), request) as connection:
        cluster.send_signal(signal.SIGTERM, writer_name)
        wait_until(lambda: STOP_MESSAGE in cluster.read_log(writer_name), "the start of the stop")
        assert finish_request(connection, request).parse_json()["inserted"] == len(events)
    wait_until(lambda: writer_name not in cluster.get_pids(), f"the exit of {writer_name}")
    assert_stored_once(cluster.get_api(other_name).export_events(), events)


def test_stopping_writers_and_appenders_causes_no_error_and_no_quarantine(cluster):
    def find_writer():
        return list_replicas_writer_first(cluster, 0)[0]

    def find_appender():
        [name] = [row["name"] for row in cluster.get_status()["coordinators"] if row["active"]]
        return name

    with record_load(cluster, should_start_writers=False) as load:
        load.node_names = cluster.list_replica_nodes(1)
        assert set(load.node_names).isdisjoint(cluster.list_replica_nodes(0))
        load.start_writers()
        for find_target in [find_writer, find_appender] * 3:
            name = find_target()
            load.add_note(f"stop {name}")
            cluster.run_command("local", "stop", name)
            load.wait_for_service()
            cluster.start_processes(name)
            cluster.wait_until_healthy()
            load.wait_for_service()

    exchanges = [write.exchange for write in load.history.writes]
    exchanges += [exchange for read in load.history.reads for exchange in read.exchanges]
    assert [entry for entry in exchanges if entry.status_code in RETRYABLE_STATUS_CODES] == []
    assert {node["quarantined_parts"] for node in cluster.get_status()["nodes"]} == {0}


@pytest.mark.soak
def test_long_upload_outlasts_the_stop_of_its_node(cluster):
    def generate_body():
        cluster.send_signal(signal.SIGTERM, "node-0")
        for _ in range(15):
            yield encode_ndjson(make_batch(1)).encode()
            time.sleep(1)

    status_code = None
    with contextlib.closing(cluster.get_api("node-0").open_connection()) as connection:
        connection.request("GET", "/healthz")
        connection.getresponse().read()
        with contextlib.suppress(ConnectionError):
            headers = {"Content-Type": NDJSON_CONTENT_TYPE}
            connection.request("POST", "/v1/events", generate_body(), headers)
            status_code = connection.getresponse().status
    assert status_code == 200
