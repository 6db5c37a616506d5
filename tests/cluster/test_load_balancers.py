"""Real HAProxy and nginx in front of a cluster: the manual's recipes, and their defaults."""

import concurrent.futures
import contextlib
import http.client
import re
import signal
import threading
import time
import urllib.parse

import pytest

from harness.api import Api, build_timeline_path
from harness.commands import run_waybill, run_waybill_json
from harness.credentials import CREDENTIALS_BY_URL
from harness.events import assert_stored_once, decode_ndjson, encode_ndjson, make_batch, make_event
from harness.manual import read_code_blocks
from harness.mock_server import format_response, serve_responses
from harness.proxies import start_nginx_with_lost_reply, start_proxy
from harness.relay import relay_connections
from harness.waiting import wait_until

NODE_NAMES = ["node-0", "node-1", "node-2"]


def get_address(cluster, node_name):
    return urllib.parse.urlsplit(cluster.get_api(node_name).url).netloc


def adapt_recipe(program, cluster, port):
    """Return the manual's configuration with the addresses and the files of cluster."""
    replacements = {
        "bind :443": f"bind 127.0.0.1:{port}",
        "listen 443": f"listen 127.0.0.1:{port}",
        "/etc/waybill/proxy.pem": cluster.directory / "tls/hosts/node/identity.pem",
        "/etc/waybill/ca.pem": cluster.ca_path,
        "store.example": "localhost",
    }
    for number, name in enumerate(NODE_NAMES, 1):
        replacements[f"10.0.{number}.2:7400"] = get_address(cluster, name)
    recipe = read_code_blocks("load-balancers.md", program)
    for original, replacement in replacements.items():
        recipe = recipe.replace(original, str(replacement))
    assert " 10.0." not in recipe and f"127.0.0.1:{port}" in recipe
    return recipe


@contextlib.contextmanager
def connect_through_proxy(program, configuration, cluster, port):
    url = f"{'https' if cluster.ca_path.exists() else 'http'}://127.0.0.1:{port}"
    CREDENTIALS_BY_URL[url] = cluster.get_credentials("node")
    api = Api(url)
    with start_proxy(program, cluster.directory.parent, configuration):
        wait_until(api.is_ready, program)
        yield api


def assert_restarts_fail_no_request(cluster, api):
    saved_events = []
    stop_event = threading.Event()

    def write_and_read_without_retries():
        while not stop_event.wait(0.01):
            events = make_batch(5)
            token = api.post_events(events).parse_json()["token"]
            path = build_timeline_path(events[0]["shipment_id"])
            assert api.send_request("GET", path, token=token).parse_json()["events"] == events[:1]
            saved_events.extend(events)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        clients = [executor.submit(write_and_read_without_retries) for _ in range(2)]

        def wait_for_events(event_count):
            expected_count = len(saved_events) + event_count
            wait_until(
                lambda: len(saved_events) >= expected_count or any(c.done() for c in clients),
                f"{event_count} more events",
            )

        try:
            # The clients need over one check interval for these, so each node has been checked.
            wait_for_events(2500)
            for name in NODE_NAMES[:2]:
                cluster.run_command("local", "stop", name)
                wait_for_events(200)
                cluster.start_processes(name)
                cluster.wait_until_healthy()
                wait_for_events(200)
        finally:
            stop_event.set()
        for client in clients:
            client.result()
    assert_stored_once(api.export_events(), saved_events)


@pytest.mark.parametrize("program", ["haproxy", "nginx"])
def test_restarts_behind_the_recipe_fail_no_request(new_cluster, base_port, program):
    new_cluster.bring_up("--shards", 1, "--secure")
    recipe = adapt_recipe(program, new_cluster, base_port)
    with connect_through_proxy(program, recipe, new_cluster, base_port) as api:
        assert_restarts_fail_no_request(new_cluster, api)


@pytest.mark.parametrize("program", ["haproxy", "nginx"])
def test_recipe_passes_an_http_1_0_export_only_with_an_end_byte(new_cluster, base_port, program):
    new_cluster.bring_up("--shards", 1, "--secure")
    recipe = adapt_recipe(program, new_cluster, base_port)
    with connect_through_proxy(program, recipe, new_cluster, base_port) as api:

        def get_export_status_code(version, headers):
            with contextlib.closing(api.open_connection()) as connection:
                connection.connect()
                headers = api.build_headers({"Host": "localhost", **headers})
                lines = [f"GET /v1/export HTTP/{version}", *map(": ".join, headers.items())]
                connection.sock.sendall("\r\n".join([*lines, "", ""]).encode())
                with connection.sock.makefile("rb") as reply:
                    return int(reply.readline().split()[1])

        assert get_export_status_code("1.1", {}) == 200
        assert get_export_status_code("1.0", {}) == 400
        assert get_export_status_code("1.1", {"Via": "1.1 first, 1.0 second"}) == 400
        assert get_export_status_code("1.0", {"Waybill-Progress": "1"}) == 200


@pytest.mark.parametrize("path", ["/v1/query", "/v1/events?a=b"])
def test_haproxy_recipe_repeats_a_request_that_a_stopping_node_drops(tmp_path, base_port, path):
    responses = [b"", format_response("{}")]

    def handle_request(target, _body):
        return format_response("{}") if target == "/readyz" else responses.pop(0)

    def generate_late_body():
        time.sleep(0.2)  # HAProxy repeats only a request that was whole when it was first sent.
        yield b"{}"

    with serve_responses(handle_request) as url:
        recipe = re.sub(r" ssl .*", "", read_code_blocks("load-balancers.md", "haproxy"))
        recipe = recipe.replace("bind :443", f"bind 127.0.0.1:{base_port}")
        recipe = re.sub(r"10\.0\.\d\.2:7400", urllib.parse.urlsplit(url).netloc, recipe)
        with start_proxy("haproxy", tmp_path, recipe):
            api = Api(f"http://127.0.0.1:{base_port}")
            wait_until(api.is_ready, "haproxy")
            response = api.send_request("POST", path, generate_late_body(), {"Content-Length": "2"})
            assert response.status_code == 200


def test_write_that_haproxy_repeats_counts_as_inserted(new_cluster, tmp_path, base_port):
    new_cluster.bring_up("--shards", 1)
    dropped_replies = []

    def drop_first_counts(_offset, data):
        if dropped_replies or b'"inserted"' not in data:
            return data
        dropped_replies.append(data)
        return None

    with relay_connections(new_cluster.get_api().url, transform_reply=drop_first_counts) as url:
        recipe = re.sub(r" ssl .*", "", read_code_blocks("load-balancers.md", "haproxy"))
        recipe = recipe.replace("bind :443", f"bind 127.0.0.1:{base_port}")
        recipe = re.sub(r"10\.0\.\d\.2:7400", urllib.parse.urlsplit(url).netloc, recipe)
        # The relay drops a reply only on its first connection.
        recipe = recipe.replace("default-server check", "http-request return if { path /readyz }")
        with start_proxy("haproxy", tmp_path, recipe):
            api, events = Api(f"http://127.0.0.1:{base_port}"), make_batch(5)
            wait_until(api.is_ready, "haproxy")
            new_cluster.get_api().save_events(make_batch(1))
            assert api.post_events(events).parse_json()["inserted"] == 5
            assert dropped_replies
            assert api.post_events(events).parse_json()["duplicates"] == 5


@pytest.mark.soak
def test_write_that_nginx_repeats_after_16_seconds_counts_as_inserted(
    new_cluster, tmp_path, base_port
):
    new_cluster.bring_up("--shards", 1)
    urls = [new_cluster.get_api(name).url for name in ("node-0", "node-1")]
    with start_nginx_with_lost_reply(tmp_path, base_port, *urls, delay_seconds=16) as api:
        assert b'"duplicates":1' not in api.post_events([make_event("a")]).body


def test_write_that_nginx_repeats_counts_as_inserted(new_cluster, tmp_path, base_port):
    new_cluster.bring_up("--shards", 2)
    apis, events = [new_cluster.get_api(name) for name in NODE_NAMES[:2]], make_batch(50)
    apis[0].save_events(events[:10])
    with start_nginx_with_lost_reply(tmp_path, base_port, apis[0].url, apis[1].url) as api:
        counts = api.post_events(events).parse_json()
        assert (counts["inserted"], counts["duplicates"]) == (40, 10)
        assert api.post_events(events).parse_json()["duplicates"] == 50


def test_idempotency_key_of_another_batch_does_not_change_the_counts(api):
    batches = make_batch(20), make_batch(20)
    api.save_events(batches[1])
    headers = {"Content-Type": "application/x-ndjson", "Idempotency-Key": "a"}
    for events, expected_count in zip(batches, (20, 0), strict=True):
        response = api.post_body(encode_ndjson(events).encode(), headers=headers)
        assert response.parse_json()["inserted"] == expected_count


def test_restarts_behind_a_default_haproxy_fail_no_request(new_cluster, base_port):
    new_cluster.bring_up("--shards", 1)
    configuration = f"listen waybill\n bind 127.0.0.1:{base_port}\n option httpchk GET /readyz\n"
    for name in NODE_NAMES:
        configuration += f" server {name} {get_address(new_cluster, name)} check\n"
    with connect_through_proxy("haproxy", configuration, new_cluster, base_port) as api:
        assert_restarts_fail_no_request(new_cluster, api)


@pytest.mark.parametrize(
    "request_line", ["OPTIONS /readyz", "OPTIONS /healthz", "OPTIONS /", "HEAD /readyz"]
)
def test_health_check_methods(api, request_line):
    assert api.send_request(*request_line.split()).status_code == 200


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
@pytest.mark.parametrize("flags", [[], ["--secure"]], ids=["plaintext", "tls"])
def test_default_nginx_carries_ingest_and_export(
    new_cluster, tmp_path, base_port, flags, signal_number
):
    new_cluster.bring_up("--shards", 1, *flags)
    node_api = new_cluster.get_api()
    # Without its temporary file, nginx cannot finish reading the export before the signal.
    configuration = (
        f"server {{ listen 127.0.0.1:{base_port}; proxy_max_temp_file_size 0;"
        f" location / {{ proxy_pass {node_api.url}; }} }}"
    )
    api = Api(f"http://127.0.0.1:{base_port}").copy_with_key(node_api.api_key)
    environment = {"WAYBILL_ENDPOINT": api.url, "WAYBILL_API_KEY": api.api_key or ""}
    events = make_batch(8000, description="x" * 4000)
    with start_proxy("nginx", tmp_path, configuration):
        wait_until(api.is_ready, "nginx")
        text = encode_ndjson(events)
        summary = run_waybill_json("ingest", "-", input_text=text, environment=environment)
        assert summary["inserted"] + summary["duplicates"] == len(events)
        result = run_waybill("export", "--consistency=strong", environment=environment)
        assert_stored_once(decode_ndjson(result.stdout), events)

        with contextlib.closing(api.open_connection()) as connection:
            headers = api.build_headers() | {"Waybill-Progress": "1"}
            connection.request("GET", "/v1/export", headers=headers)
            response = connection.getresponse()
            assert response.status == 200
            new_cluster.send_signal(signal_number, "node-0")
            wait_until(lambda: "node-0" not in new_cluster.get_pids(), "the exit of node-0")
            with pytest.raises(http.client.IncompleteRead):
                response.read()
