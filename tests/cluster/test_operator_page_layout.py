"""The operator page with statuses that are derived from a real one: large, hostile or rare."""

import copy

import pytest
from selenium.webdriver import Keys

from harness.browser import PHONE_VIEWPORT, start_browser
from harness.waiting import wait_until

MARKUP = "<img src=x onerror=alert(1)>\u202e" + "W" * 200


@pytest.fixture
def browser(api):
    with start_browser() as browser:
        browser.open_page(api.url)
        browser.wait_for_text("h1", "Healthy")
        yield browser
        assert browser.take_console_messages() == []


@pytest.fixture
def status(api):
    status = api.get_response("/v1/cluster", history=300).parse_json()
    for node in status["nodes"]:
        node.update(disk_available_bytes=2**39, disk_capacity_bytes=2**40)
    return status


def make_problem(severity, summary, remedy="Wait."):
    return {
        "kind": "any",
        "severity": severity,
        "summary": summary,
        "detail": None,
        "remedy": remedy,
    }


def scale_status(status, shard_count, rack_count):
    """Return a status with three nodes for each shard, in which rack-1 is down."""
    nodes, shards = [], []
    for shard_id in range(1, shard_count + 1):
        shard = copy.deepcopy(status["shards"][0]) | {"id": shard_id}
        shard["writer"] = f"node-{len(nodes)}"
        for replica in shard["replicas"]:
            name, rack = f"node-{len(nodes)}", f"rack-{len(nodes) % rack_count}"
            nodes.append(status["nodes"][0] | {"name": name, "rack": rack})
            replica["node"] = name
            if rack == "rack-1":
                replica["state"] = nodes[-1]["state"] = "down"
        shards.append(shard)
    down_count = sum(node["state"] == "down" for node in nodes)
    problems = [make_problem("degraded", f"rack-1 is down ({down_count} nodes)")]
    return status | {"nodes": nodes, "shards": shards, "healthy": False, "problems": problems}


def count_cells(browser):
    return len(browser.evaluate_for_each("#map .cell", "1"))


def is_within_viewport(browser, selector):
    expression = "element.getBoundingClientRect().bottom <= innerHeight"
    return browser.evaluate_for_each(selector, expression) == [True]


def test_144_and_1440_nodes(browser, status):
    browser.replace_status(scale_status(status, 48, 3))
    assert browser.get_text("h1").strip() == "Degraded: rack-1 is down (48 nodes)"
    assert count_cells(browser) == 144
    assert browser.get_text("#map .label").split() == ["shard", "rack-0", "rack-1", "rack-2"]
    assert is_within_viewport(browser, "#charts")

    for rack_count in (3, 36):
        browser.replace_status(scale_status(status, 480, rack_count))
        assert f"rack-1 is down ({1440 // rack_count} nodes)" in browser.get_text("h1")
        assert count_cells(browser) == 1440
        assert not browser.has_horizontal_overflow()
    browser.find_element("#problem-filter").click()
    assert count_cells(browser) == 3 * 40
    browser.find_element("#problem-filter").click()
    browser.find_element("#text-filter").send_keys("NODE-1439")
    assert browser.get_text("#map .shard") == "480"


def test_hostile_text_in_every_member_on_a_phone(browser, status):
    operation = {
        **{name: MARKUP for name in ("kind", "state", "node", "target_node", "activity", "error")},
        **{name: 1 for name in ("id", "copied_bytes", "remaining_bytes", "bytes_per_second")},
        **{"shards": [], "steps": [], "remaining_seconds": 1, "finish_time": status["time"]},
    }
    status["operations"] = [operation]
    status["problems"] = [make_problem("outage", MARKUP, MARKUP)]
    status["finished_operations"] = [operation | {"state": "failed"}]
    for name in ("cluster_id", "freeze_reason", "coordinator_error", "rebuild_suspension_reason"):
        status[name] = MARKUP
    for process in status["nodes"] + status["coordinators"]:
        for name in ("name", "rack", "binary_version"):
            process[name] += MARKUP
    for node in status["nodes"]:
        node.update(http_url="javascript:alert(1)", quarantined_parts=1)
    status["nodes"][0].update(state="halted", halt_reason=MARKUP)
    status["coordinators"][0]["state"] = status["etcd_members"][0]["name"] = MARKUP
    for shard in status["shards"]:
        shard["restoring"] = [MARKUP]
        for replica in shard["replicas"]:
            replica.update(node=replica["node"] + MARKUP, state=MARKUP, unavailable_parts=[MARKUP])
    browser.set_viewport(PHONE_VIEWPORT)
    browser.replace_status(status)
    browser.find_element("#map .cell").click()

    for selector in ("header", "#verdict", "#details", "#operations", "#nodes", "#versions"):
        assert "<img src=x onerror=alert(1)>\\u202eWWW" in browser.get_text(selector), selector
    assert "\u202e" not in browser.driver.page_source
    assert not browser.has_horizontal_overflow()

    # The links to other nodes appear once this node's answers are unusable.
    browser.replace_status({"nodes": None})
    assert "is not a cluster status" in browser.get_text("h1")
    assert browser.evaluate_for_each("body img, body a", "1") == []


def test_every_condition_has_its_own_letter_in_both_color_schemes(browser, status):
    status = scale_status(status, 9, 3)
    replicas = [shard["replicas"][0] for shard in status["shards"]]
    for replica, state in zip(
        replicas, ["halted", "catching_up", "seeding", "leaving"], strict=False
    ):
        replica["state"] = state
    replicas[4]["missing_parts"] = 2
    replicas[6]["state"], replicas[7]["state"] = "unreachable", "disk_failed"
    status["nodes"][3 * 5]["disk_full"] = True
    browser.replace_status(status)
    letters = browser.evaluate_for_each("#map .cell", "element.textContent")
    assert letters[:10] == ["H", "C", "S", "L", "M", "F", "U", "D", "", "✕"]

    backgrounds = set()
    for scheme in ("light", "dark"):
        browser.set_color_scheme(scheme)
        backgrounds.update(
            browser.evaluate_for_each("body", "getComputedStyle(element).background")
        )
    assert len(backgrounds) == 2


def test_pending_finalize(browser, status):
    assert "finalize" not in browser.get_text("#versions")
    status["upgrade"].update(can_finalize=True, target_version=3)
    browser.replace_status(status)
    browser.wait_for_text("#versions", "Ready to finalize")


def test_values_of_silent_nodes_are_unknown(browser, status):
    status = scale_status(status, 1, 3)
    status["nodes"][0].update(quarantined_parts=2)
    status["nodes"][2].update(disk_available_bytes=None, disk_capacity_bytes=None)
    browser.replace_status(status)
    assert "at least 2 quarantine entries" in browser.get_text("h1")
    assert "Unknown on node-1." in browser.get_text("#quarantine")
    browser.find_element("#map .cell").click()
    assert browser.get_text("#details td:nth-child(6)").splitlines() == [
        "512.0 GiB",
        "\u2013",
        "unknown",
    ]


def test_similar_racks_problems_and_numbers_can_be_told_apart(browser, status):
    status = scale_status(status, 4, 3)
    for index, node in enumerate(status["nodes"]):
        node["rack"] = f"eu-central-1{'abc'[index % 3]}"
    status["problems"] = [make_problem("notice", f"node-{index} is slow") for index in range(5)]
    browser.replace_status(status)
    assert [label[-2:] for label in browser.get_text("#map .label").split()[1:]] == [
        "1a",
        "1b",
        "1c",
    ]
    assert not any(
        browser.evaluate_for_each("#map .label", "element.scrollWidth > element.clientWidth")
    )
    assert browser.get_text("#verdict li").splitlines() == [
        f"node-{index} is slow: Wait." for index in range(5)
    ]
    browser.find_element("#text-filter").send_keys("1")
    assert browser.get_text("#map .shard") == "1"
    browser.find_element("#text-filter").send_keys("0")
    assert browser.get_text("#map .shard") == "4"


def test_racks_that_differ_at_both_ends_have_distinct_labels(browser, status):
    status = scale_status(status, 4, 3)
    racks = ["dc1-rack-01", "dc1-rack-02", "dc2-rack-01", "dc2-rack-02"]
    for index, node in enumerate(status["nodes"]):
        node["rack"] = racks[index % len(racks)]
    browser.replace_status(status)
    assert len(set(browser.get_text("#map .label").split()[1:])) == len(racks)
    assert not any(
        browser.evaluate_for_each("#map .label", "element.scrollWidth > element.clientWidth")
    )


def test_search_finds_a_rack_and_a_spare_node(browser, status):
    status = scale_status(status, 2, 6)
    status["nodes"].append(status["nodes"][0] | {"name": "spare"})
    browser.replace_status(status)
    search_field = browser.find_element("#text-filter")
    search_field.send_keys("rack-4")
    assert browser.get_text("#map .shard") == "2"
    search_field.clear()
    search_field.send_keys("spare")
    assert browser.get_text("#map") == "spare holds no replica."


def test_closing_the_details_returns_the_focus_to_the_map(browser):
    for key in Keys.ESCAPE, Keys.ENTER:
        cell = browser.find_element("#map .cell")
        cell.click()
        browser.find_element("#details button").send_keys(key)
        assert browser.get_text("#details") == ""
        assert browser.driver.switch_to.active_element == cell


def test_page_reloads_when_its_node_runs_another_version(browser, status):
    for node in status["nodes"]:
        node["binary_version"] = "99.0.0"
    browser.run_script("window.replacedStatus = arguments[0]", status)
    wait_until(lambda: browser.run_script("return !window.replacedStatus"), "the reload")
    browser.wait_for_text("h1", "Healthy")
