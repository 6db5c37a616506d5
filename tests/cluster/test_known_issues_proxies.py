"""Open bugs of the proxy recipes beside failing nodes. See docs/known-issues.md."""

import concurrent.futures
import contextlib
import http.client
import time

import pytest

from harness.api import build_timeline_path
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.network import CLIENT_NAME, start_isolated_cluster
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


@mark_known_issue("only the 5-minute timeout ends an established connection to a dead machine")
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
    assert 200 in outcomes
    with expect_known_issue():
        assert "timeout" not in outcomes


@mark_known_issue("nginx tries each node once, and each restart ends one attempt")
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
    with expect_known_issue():
        assert 502 not in status_codes
