"""The operator page in headless Chromium, on real clusters."""

import contextlib
import datetime
import itertools
import time
import urllib.parse

import pytest
from selenium.webdriver import ActionChains, Keys

from harness.api import Api
from harness.browser import start_browser
from harness.commands import start_waybill
from harness.events import encode_ndjson, make_batch
from harness.load import run_load
from harness.mock_server import format_response, serve_responses
from harness.operations import (
    add_node,
    get_operation,
    limit_transfers,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.ports import reserve_ports
from harness.waiting import wait_until

HOSTILE_NAME = "<img src=x onerror=alert(1)>\"'&amp;\u202e\n</script>"
SHOWN_NAME = "<img src=x onerror=alert(1)>\"'&amp;\\u202e\\u000a</script>"
HOSTILE_RACK = "__proto__"
SAMPLE_SECONDS = 2


@pytest.fixture
def browser():
    with start_browser() as browser:
        yield browser


def get_cell(browser, shard_id, node_name):
    """Return the text and the accessible name of a replica's cell."""
    selector = f'#map [data-key="{shard_id}/{node_name}"]'
    [cell] = browser.evaluate_for_each(selector, "[element.textContent, element.ariaLabel]")
    return tuple(cell)


def get_focused_key(browser):
    return browser.run_script("return document.activeElement.dataset.key")


def press_keys(browser, *keys):
    ActionChains(browser.driver).send_keys(*keys).perform()


@contextlib.contextmanager
def start_hostile_node(cluster, output_prefix, data_directory):
    addresses = [entry["rpc_address"] for entry in cluster.get_status()["coordinators"]]
    with (
        reserve_ports() as port,
        start_waybill(
            *(output_prefix, "node", "--name", HOSTILE_NAME, "--rack", HOSTILE_RACK),
            *("--data-dir", data_directory, "--coordinators", ",".join(addresses)),
            f"--backup-root={output_prefix.parent}",
            *(f"--listen=127.0.0.1:{port}", f"--http-listen=127.0.0.1:{port + 1}"),
        ) as node,
    ):
        yield node, Api(f"http://127.0.0.1:{port + 1}")


def test_files_and_headers(api):
    for path, media_type in [
        ("/ui", "text/html"),
        ("/ui/", "text/html"),
        ("/ui?utm_source=chat", "text/html"),
        ("/ui/main.js", "text/javascript"),
        ("/ui/page.css", "text/css"),
    ]:
        response = api.send_request("GET", path)
        assert (response.status_code, response.headers.get_content_type()) == (200, media_type)
        assert response.headers["X-Content-Type-Options"] == "nosniff"
        policy = response.headers["Content-Security-Policy"]
        assert "default-src 'none'" in policy and "frame-ancestors 'none'" in policy
        assert "unsafe" not in policy
    for path in ("/ui/absent.js", "/ui/../../etc/passwd"):
        assert "open /ui" in api.send_request("GET", path).parse_error(404)["message"]
    api.send_request("POST", "/ui").parse_error(405)
    assert "history" in api.get_response("/v1/cluster", history=301).parse_error(400)["message"]


def test_keyboard_selection_survives_refreshes_and_a_hidden_page_is_idle(api, browser):
    browser.open_page(api.url)
    browser.wait_for_text("h1", "Healthy: all 6 replicas are ready")
    assert "Healthy" in browser.driver.title
    assert len(browser.evaluate_for_each("#map .writer", "1")) == 2

    # The two filters precede the map, which is one tab stop.
    press_keys(browser, Keys.TAB * 3, Keys.ARROW_RIGHT, Keys.ARROW_DOWN * 5, Keys.ARROW_UP)
    key = get_focused_key(browser)
    shard_id, node_name = key.split("/")
    assert shard_id == "2"
    assert browser.get_text("#details [aria-current]").startswith(f"{node_name}\tready")
    assert "rack-1" in browser.get_text("#details [aria-current]")
    cell = browser.find_element("#details [aria-current] td")
    browser.run_script("getSelection().selectAllChildren(arguments[0])", cell)
    api.save_events(make_batch(100))
    browser.wait_for_refreshes(1)
    assert get_focused_key(browser) == key
    assert browser.run_script("return getSelection().toString()") == node_name
    assert "Shard 2 accepts writes" in browser.get_text("#details")
    press_keys(browser, Keys.ESCAPE)
    assert browser.get_text("#details") == ""

    # The refreshes of a second tab are the clock for the hidden one.
    first_tab = browser.driver.current_window_handle
    browser.run_script("document.onvisibilitychange = () => window.wasHidden ||= document.hidden")
    browser.driver.switch_to.new_window("tab")
    browser.open_page(api.url)
    browser.wait_for_refreshes(2)
    browser.driver.switch_to.window(first_tab)
    browser.wait_for_refreshes(0)
    assert browser.run_script("return wasHidden && !fetchLog.some(entry => entry.isHidden)")
    assert browser.take_console_messages() == []


def test_operation_quarantine_and_halt_of_a_node_with_a_hostile_name(cluster, browser, tmp_path):
    save_bulk_events(cluster)
    browser.open_page(cluster.get_api().url)
    with start_hostile_node(cluster, tmp_path / "first", tmp_path / "data") as (_, hostile_api):
        wait_until(hostile_api.is_ready, "the new node")
        browser.wait_for_text("#nodes", HOSTILE_RACK)
        with limit_transfers(cluster):
            submit_operation(cluster, "replica", "add", "--shard=1", "--node", HOSTILE_NAME)
            browser.wait_for_text("h1", "Changing: 1 replica is seeding")
            browser.wait_for_text("#operations", f"#1 add replica 1 {SHOWN_NAME}")
            browser.wait_for_text("#operations", "step 1 of 1")
            assert browser.evaluate_for_each("#operations progress", "element.value < 1") == [True]
            browser.find_element("#map .seeding").click()
            assert browser.get_text("#map [aria-current]") == "S"
            assert SHOWN_NAME in browser.get_text("#details [aria-current]")
        browser.wait_for_text("#details [aria-current]", "ready")
        browser.wait_for_text("#operations", "done")

        backup_directory = tmp_path / "<img src=x>"
        cluster.run_command("backup", backup_directory, "--wait")
        browser.wait_for_text("#lifetime", "1,000 events")
        assert str(backup_directory) in browser.get_text("#lifetime")

        (tmp_path / "data/parts/<b>stray").write_text("not a part")
        browser.wait_for_text("#quarantine", f"{SHOWN_NAME}\n1 entry")
        assert "1 quarantine entry" in browser.get_text("h1")
        assert len(browser.evaluate_for_each("#map .quarantine[aria-current]", "1")) == 1

    # The directory of another node makes the coordinator refuse the process.
    cluster.kill_processes("node-5")
    with start_hostile_node(cluster, tmp_path / "second", cluster.get_data_directory("node-5")):
        browser.wait_for_text("h1", "is halted")
    browser.wait_for_text("h1", "node-5 is down")
    assert browser.get_text("#map [aria-current]") == "H"
    assert "the data directory belongs to" in browser.get_text("#verdict li")
    assert browser.evaluate_for_each("body img, body script", "1") == []
    assert browser.take_console_messages() == []


def test_faults_of_a_rack_a_shard_the_coordinators_and_the_serving_node(cluster, browser):
    url = cluster.get_api("node-0").url
    browser.open_page(url)
    cluster.kill_processes("node-1", "node-4", "coordinator-1")
    browser.wait_for_text("h1", "Degraded: rack-1 is down (2 nodes); coordinator-1 is down")
    assert "Every shard accepts writes" in browser.get_text("#verdict")
    assert get_cell(browser, 1, "node-1") == ("✕", "Shard 1 on node-1: down")
    assert "0 of 2 up" in browser.get_text("#nodes")

    cluster.kill_processes("etcd-1")
    address = urllib.parse.urlsplit(cluster.list_processes()["etcd-1"]["http_url"]).netloc
    browser.wait_for_text("h1", "1 of 3 etcd members is down")
    assert f"{address}\ndown" in browser.get_text("#coordinators")

    cluster.kill_processes("node-5")
    browser.wait_for_text("h1", "Outage: writes fail on 1 of 2 shards")
    assert browser.get_text("#map .unwritable") == "2"

    cluster.kill_processes("coordinator-0", "coordinator-2")
    browser.wait_for_text("h1", "Outage: no coordinator can commit")
    browser.wait_for_text("#charts", "no current data")
    assert get_cell(browser, 1, "node-0")[1].startswith("Shard 1 on node-0: ready")
    cluster.bring_up()
    browser.wait_for_text("h1", "Healthy")
    assert browser.take_console_messages() == []

    with cluster.pause_processes("node-0"):
        browser.wait_for_text("h1", "Unknown:")
        assert "Stale for" in browser.get_text("#freshness")
    browser.wait_for_text("h1", "Healthy")
    cluster.kill_processes("node-0")
    browser.wait_for_text("h1", f"Unknown: {urllib.parse.urlsplit(url).netloc} does not answer")
    assert "It was: Healthy" in browser.get_text("#verdict")
    browser.find_element("#verdict a").click()
    browser.wait_for_text("h1", "Degraded: node-0 is down")
    assert all(f"{url}/v1/cluster" in message for message in browser.take_console_messages())


def test_secured_cluster_asks_for_a_key_and_keeps_it_for_the_tab(new_cluster, browser):
    new_cluster.bring_up("--shards=1", "--secure")
    new_cluster.run_command("retention", "set", "36500d")
    key = new_cluster.create_key("read")
    url = new_cluster.get_api().url

    def submit_key(text):
        browser.wait_for_text("#key-form", "This cluster needs an API key")
        assert browser.get_text("#dashboard") == ""
        press_keys(browser, text, Keys.ENTER)

    browser.open_page(url)
    submit_key("wbk_" + "0" * 64)
    browser.wait_for_text("#key-error", "is unknown")
    submit_key(f" {key['key']} ")
    browser.wait_for_text("h1", "Healthy")
    assert "36500d" in browser.get_text("#lifetime")
    assert browser.driver.current_url == f"{url}/ui" and browser.driver.get_cookies() == []
    assert browser.run_script("return localStorage.length") == 0
    assert browser.find_element("#key-input").get_property("value") == ""
    browser.driver.refresh()
    browser.wait_for_text("h1", "Healthy")

    browser.driver.switch_to.new_window("tab")
    browser.open_page(url)
    submit_key(key["key"])
    browser.wait_for_text("h1", "Healthy")
    browser.find_element("#forget-key").click()
    assert browser.run_script("return sessionStorage.length") == 0
    submit_key(key["key"])
    browser.wait_for_text("h1", "Healthy")
    new_cluster.run_command("keys", "revoke", key["id"])
    browser.wait_for_text("#key-error", "has been revoked")
    assert browser.get_text("#dashboard") == ""
    assert all("status of 401" in message for message in browser.take_console_messages())


def get_history(api):
    return api.get_response("/v1/cluster", history=300).parse_json()["traffic_history"]


def wait_for_samples(api, start_time):
    """Return the samples from start_time on, once one of them has begun after this call."""
    min_end_time = time.time() + SAMPLE_SECONDS

    def find_samples():
        samples = [sample for sample in get_history(api) if get_end_time(sample) >= start_time]
        return samples and get_end_time(samples[-1]) >= min_end_time and samples

    return wait_until(find_samples, "a new traffic sample")


def get_end_time(sample):
    return datetime.datetime.fromisoformat(sample["time"]).timestamp()


def measure_recorded_events(apis):
    """Save 100 events through each node. Return the recorded and the inserted count.

    Return None if a takeover has left a gap in the samples.
    """
    start_time = get_end_time(wait_for_samples(apis[0], time.time())[-1])
    inserted_count = sum(api.save_events(make_batch(100))["inserted"] for api in apis)
    wait_for_samples(apis[0], start_time)
    samples = wait_for_samples(apis[0], start_time)
    end_times = map(get_end_time, samples)
    if any(
        abs(end - start - SAMPLE_SECONDS) > 0.01 for start, end in itertools.pairwise(end_times)
    ):
        return None
    rates = [sample["writes"]["events_per_second"] for sample in samples]
    return round(SAMPLE_SECONDS * sum(rates)), inserted_count


def test_traffic_adds_up_across_a_node_restart_and_a_takeover(cluster, browser, tmp_path):
    api, other_api = cluster.get_api("node-0"), cluster.get_api("node-1")
    other_api.save_events(make_batch(500))
    early_samples = wait_for_samples(api, 0)
    wait_for_samples(api, 0)  # Meanwhile the standby coordinators copy early_samples.
    [appender] = [entry for entry in cluster.get_status()["coordinators"] if entry["active"]]
    cluster.kill_processes("node-1", appender["name"])
    cluster.start_processes("node-1")
    wait_until(other_api.is_ready, "the restarted node")

    # A loaded machine can cause another takeover, which drops a few seconds by design.
    counts = wait_until(lambda: measure_recorded_events([api, other_api]), "contiguous samples")
    recorded_count, inserted_count = counts
    assert recorded_count == inserted_count > 0
    assert early_samples[-1] in get_history(api)

    browser.open_page(api.url)
    with run_load([api.url, other_api.url], tmp_path):
        wait_until(lambda: browser.get_text("#charts .figures").count(" ms") == 4, "latencies")
        status_text = cluster.run_command("status").stdout
    assert status_text.count(", p99 ") == 2 and "events/s" in status_text
    assert f"degraded: {appender['name']} is down" in status_text
    assert (
        browser.evaluate_for_each("#charts path.primary", "element.hasAttribute('d')") == [True] * 4
    )
    assert browser.take_console_messages() == []


# Returns what the script could learn from each attempt.
CROSS_ORIGIN_ATTEMPTS = """
    const [url, body] = arguments;
    const attempt = (path, options) =>
      fetch(url + path, options).then(response => response.text(), error => error.name);
    const waitForLoad = (tag, path) => new Promise(resolve => {
      const element = Object.assign(document.createElement(tag), {src: url + path});
      element.onload = element.onerror = event => resolve(event.type);
      document.body.append(element);
    });
    const headers = {"Content-Type": "application/x-ndjson"};
    return Promise.all([
      attempt("/v1/events", {method: "POST", body, headers}),
      attempt("/v1/events", {method: "POST", body, mode: "no-cors"}),
      attempt("/v1/operations/1/cancel", {method: "POST", mode: "no-cors"}),
      attempt("/v1/export"),
      attempt("/v1/cluster", {mode: "no-cors"}),
      waitForLoad("script", "/v1/export"),
      waitForLoad("iframe", "/ui"),
    ]);
"""


def test_page_of_another_origin_can_neither_write_nor_read(cluster, browser):
    api = cluster.get_api()
    events = save_bulk_events(cluster)
    body = encode_ndjson(make_batch(1))
    with (
        limit_transfers(cluster),
        serve_responses(lambda *_: format_response("<!doctype html><body>")) as other_url,
    ):
        # Its cancellation has no body, so the browser sends it without a preflight request.
        submit_operation(cluster, "replica", "add", "--shard=1", "--node", add_node(cluster))
        # The first origin is of the same site as the cluster, and the second is not.
        for url in (other_url, other_url.replace("127.0.0.1", "localhost")):
            browser.driver.get(url)
            results = browser.run_script(CROSS_ORIGIN_ATTEMPTS, api.url, body)
            assert results == ["TypeError", "", "", "TypeError", "", "error", "load"]
            browser.driver.switch_to.frame(0)
            assert browser.evaluate_for_each("#dashboard", "1") == []
            browser.driver.switch_to.default_content()
        assert api.count_events() == len(events)
        assert get_operation(cluster, 1)["state"] == "running"

        # The same script does reach the cluster from the cluster's own origin.
        browser.driver.get(f"{api.url}/healthz")
        results = browser.run_script(CROSS_ORIGIN_ATTEMPTS, api.url, body)
        assert '"inserted":1' in results[0] and '"healthy"' in results[4]
        wait_for_operation(cluster, 1, "cancelled")
