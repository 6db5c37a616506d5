"""The operator page's banner is current, shows the unknown as unknown, and names the next step."""

import pytest

from harness.browser import start_browser
from harness.events import make_batch
from harness.load import run_load
from harness.operations import add_node_beside, submit_operation
from harness.waiting import wait_until


@pytest.fixture
def browser():
    with start_browser() as browser:
        yield browser


def fetch_status(api):
    return api.get_response("/v1/cluster", history=10).parse_json()


def test_coordinators_are_not_up_after_two_takeovers(cluster, browser):
    api, killed_names = cluster.get_api(), []
    browser.open_page(api.url)
    status = fetch_status(api)
    for _ in range(2):
        killed_names += [entry["name"] for entry in status["coordinators"] if entry["active"]]
        cluster.kill_processes(killed_names[-1])
        status = wait_until(
            lambda: (new := fetch_status(api))["coordinator_error"] is None and new, "a takeover"
        )
        # The page's own requests could miss the first status of the new appender.
        browser.replace_status(status)
        headline = browser.get_text("h1").strip()
        assert headline.startswith(("Unknown:", "Degraded:"))
        assert "Stale" not in browser.get_text("#freshness")
        states = {entry["name"]: entry["state"] for entry in status["coordinators"]}
        assert {states[name] for name in killed_names} <= {"unknown", "down"}
    browser.replace_status(None)
    browser.wait_for_text("h1", "Degraded: 2 coordinators are down")
    assert all(name in browser.get_text("#verdict li") for name in killed_names)


def test_replacement_of_a_healthy_node_is_never_degraded(cluster, browser, tmp_path):
    api, name = cluster.get_api(), add_node_beside(cluster, "node-1")
    statuses = {}

    def record_status():
        status = fetch_status(api)
        replicas = status["shards"][0]["replicas"]
        key = str(
            [(each["state"], each["membership"], each["missing_parts"] > 0) for each in replicas]
        )
        statuses[key] = status
        return status["healthy"] and not status["operations"]

    with run_load([api.url], tmp_path):
        for names in [("node-1", name), (name, "node-1")] * 2:
            submit_operation(cluster, "node", "replace", *names)
            wait_until(record_status, "the end of the replacement", poll_interval_seconds=0)
    browser.open_page(api.url)
    for status in statuses.values():
        browser.replace_status(status)
        assert browser.get_text("h1").strip().startswith(("Changing:", "Healthy:"))
        assert "only the two replicas" not in browser.get_text("#verdict")


def test_outage_names_the_nodes_to_start_and_leaves_no_error_rate(cluster, browser):
    api = cluster.get_api()
    browser.open_page(api.url)
    cluster.run_command("local", "stop", "node-1", "node-2")
    browser.wait_for_text("h1", "Outage: writes fail on 1 of 2 shards")

    def has_recorded_errors():
        api.post_events(make_batch(40)).parse_error(503)
        traffic = fetch_status(api)["traffic"]
        return traffic and traffic["writes"]["errors_per_second"] > 0

    wait_until(has_recorded_errors, "errors in the traffic figures")
    assert "Start node-1, node-2." in browser.get_text("#verdict")
    cluster.start_processes("node-1", "node-2")

    def is_healthy():
        headline = browser.get_text("h1")
        assert "% of writes fail" not in headline
        return "Healthy" in headline

    wait_until(is_healthy, "a healthy banner")


def test_page_under_another_host_name_does_not_link_to_its_own_node(cluster, browser):
    url = cluster.get_api().url
    browser.open_page(url.replace("127.0.0.1", "localhost"))
    browser.wait_for_text("h1", "Healthy")
    cluster.kill_processes("node-0")
    browser.wait_for_text("h1", "does not answer")
    links = browser.evaluate_for_each("#verdict a", "element.href")
    assert len(links) == 3 and f"{url}/ui" not in links
    assert links[-1] == f"{cluster.get_api('node-3').url}/ui"  # The other node of that rack.


def test_counts_are_unknown_while_the_nodes_wait_for_a_coordinator(cluster, browser):
    api = cluster.get_api()
    api.save_events(make_batch(100))
    cluster.run_command("local", "down")
    cluster.start_processes(*cluster.list_processes("node"))
    wait_until(lambda: api.check_probe("/healthz"), "the start of node-0")
    browser.open_page(api.url)
    browser.wait_for_text("#summary", "size unknown")
    assert "Unknown on node-0, node-1" in browser.get_text("#quarantine")
    assert "Empty" not in browser.get_text("#quarantine")
    assert [shard["row_count"] for shard in fetch_status(api)["shards"]] == [None, None]
    assert "SHARD" in cluster.run_command("status", expected_exit_code=None).stdout
    assert b"waybill_shard_rows" not in api.get_response("/metrics/cluster").body


def test_running_processes_are_not_down_without_an_etcd_quorum(cluster, browser):
    api = cluster.get_api()
    cluster.kill_processes("etcd-0", "etcd-1", "node-0")
    other_api = cluster.get_api("node-1")
    wait_until(lambda: fetch_status(other_api)["nodes"][0]["state"] == "down", "a down node")
    cluster.start_processes("node-0")
    wait_until(lambda: api.check_probe("/healthz"), "the start of node-0")

    def get_settled_status():
        status = fetch_status(api)
        states = {member["member_name"]: member["state"] for member in status["etcd_members"]}
        return states == {"etcd-0": "down", "etcd-1": "down", "etcd-2": "no_quorum"} and status

    status = wait_until(get_settled_status, "the states of the etcd members")
    assert {node["state"] for node in status["nodes"]} == {"up"}
    assert status["nodes"][0]["quarantined_parts"] is None
    browser.open_page(api.url)
    browser.wait_for_text("#coordinators", "running, no quorum")
    assert "Start those of the etcd members etcd-0, etcd-1 that" in browser.get_text("#verdict")
