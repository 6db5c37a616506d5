"""The proxy recipes beside failing nodes."""

import concurrent.futures
import contextlib
import http.client
import json
import re
import time
import urllib.parse

import pytest

from harness.api import Api, build_timeline_path
from harness.events import make_batch
from harness.manual import read_code_blocks
from harness.mock_server import format_response, serve_responses
from harness.network import CLIENT_NAME, start_isolated_cluster
from harness.proxies import start_proxy
from harness.waiting import wait_until
from test_load_balancers import NODE_NAMES, adapt_recipe, connect_through_proxy

CLIENT_COUNT = 12
CLIENT_TIMEOUT_SECONDS = 40


def run_lookups(api, deadline):
    """Return the outcomes of lookups on one connection: a status code, "timeout" or "closed"."""
    outcomes = set()
    with contextlib.closing(api.open_connection(CLIENT_TIMEOUT_SECONDS)) as connection:
        while time.monotonic() < deadline:
            try:
                connection.request("GET", build_timeline_path("a"), headers=api.build_headers())
                response = connection.getresponse()
                response.read()
                outcomes.add(response.status)
            except (OSError, http.client.HTTPException) as error:
                outcomes.add("timeout" if isinstance(error, TimeoutError) else "closed")
                connection.close()
            time.sleep(0.02)
    return outcomes


@pytest.mark.soak
@pytest.mark.parametrize("program", ["haproxy", "nginx"])
def test_recipe_ends_a_request_to_a_dead_machine(tmp_path, base_port, program):
    with start_isolated_cluster(tmp_path / "cluster", 1, "--secure") as cluster:
        recipe = adapt_recipe(program, cluster, base_port)
        with (
            connect_through_proxy(program, recipe, cluster, base_port) as api,
            concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor,
        ):
            deadline = time.monotonic() + 15
            clients = [executor.submit(run_lookups, api, deadline) for _ in range(CLIENT_COUNT)]
            time.sleep(4)  # The proxy opens its connections to every node.
            with cluster.network.partition_two_way([CLIENT_NAME], ["node-2"]):
                cluster.kill_processes("node-2")
                outcomes = set().union(*(client.result() for client in clients))
    assert outcomes == {200}


@pytest.mark.soak
def test_feed_request_behind_nginx_survives_a_rolling_restart(new_cluster, base_port):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--secure")
    recipe = adapt_recipe("nginx", cluster, base_port)
    with (
        connect_through_proxy("nginx", recipe, cluster, base_port) as api,
        concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor,
    ):
        cursor = api.get_response("/v1/changes", start="now").parse_json()["next_cursor"]
        requests = [
            executor.submit(api.send_request, "GET", "/v1/changes", cursor=cursor, wait_ms=30_000)
            for _ in range(CLIENT_COUNT)
        ]
        for name in NODE_NAMES:
            time.sleep(3)  # The repeated requests reach their next node.
            cluster.run_command("local", "stop", name)
            cluster.start_processes(name)
            cluster.wait_until_healthy()
        status_codes = {request.result().status_code for request in requests}
    assert 502 not in status_codes


def test_stopping_node_answers_a_waiting_feed_request(cluster):
    api = cluster.get_api("node-0")
    cursor = api.get_response("/v1/changes", start="now").parse_json()["next_cursor"]
    with contextlib.closing(api.open_connection()) as connection:
        query = urllib.parse.urlencode({"cursor": cursor, "wait_ms": 30_000})
        connection.request("GET", f"/v1/changes?{query}", headers=api.build_headers())
        cluster.run_command("local", "stop", "node-0")
        response = connection.getresponse()
        assert response.status == 200
        assert json.load(response)["changes"] == []


def test_nginx_recipe_keeps_a_503_beside_dead_nodes(tmp_path, base_port):
    def handle_request(target, _body):
        return format_response("{}", 200 if target == "/readyz" else 503)

    with serve_responses(handle_request) as url:
        recipe = re.sub(r".*ssl_.*", "", read_code_blocks("load-balancers.md", "nginx"))
        for original, replacement in {
            "443 ssl": f"127.0.0.1:{base_port}",
            "https://": "http://",
            "10.0.1.2:7400": urllib.parse.urlsplit(url).netloc,
            "10.0.2.2:7400": f"127.0.0.1:{base_port + 1}",
            "10.0.3.2:7400": f"127.0.0.1:{base_port + 2}",
        }.items():
            recipe = recipe.replace(original, replacement)
        assert " 10.0." not in recipe
        with start_proxy("nginx", tmp_path, recipe):
            api = Api(f"http://127.0.0.1:{base_port}")
            wait_until(api.is_ready, "nginx")
            assert {api.post_events(make_batch(1)).status_code for _ in range(9)} == {503}
