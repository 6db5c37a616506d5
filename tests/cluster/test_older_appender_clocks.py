"""Wrong clocks while the coordinators run an older release, which sends the nodes no median."""

import json
import time

import pytest

from harness.clocks import (
    WRONG_CLOCK_PATH,
    assert_latest_is_refused,
    restart_with_wrong_clocks,
    start_with_fast_minority,
)
from harness.commands import BINARY_PATH
from harness.retention import DAY, get_current_time, get_cutoff, make_aged_events
from harness.upgrades import restart_processes, start_release_cluster
from harness.waiting import wait_until


def send_duration(api, duration="30d"):
    body = json.dumps({"duration": duration, "confirm": True})
    return api.send_request("POST", "/v1/retention", body, {"Content-Type": "application/json"})


def test_minority_of_clocks_expires_nothing_under_release_2_coordinators(new_cluster):
    start_with_fast_minority(new_cluster, upgraded_names=["node-0"])
    api = new_cluster.get_api()
    api.save_events(make_aged_events(100, DAY))
    assert "minority of fast clocks" in send_duration(api).parse_error(503)["message"]
    assert api.count_events() == 100


def test_majority_of_upgraded_nodes_corrects_the_time_of_a_change(new_cluster):
    start_with_fast_minority(new_cluster, upgraded_names=["node-0", "node-1", "node-2"])
    api = new_cluster.get_api()
    api.save_events(make_aged_events(100, DAY) + make_aged_events(10, 40 * DAY))
    wait_until(lambda: send_duration(api).status_code == 200, "the change")
    wait_until(lambda: api.count_events() < 110, "the expiry")
    assert api.count_events() == 100


@pytest.mark.parametrize("upgraded_count", [1, 3])
def test_minority_of_clocks_does_not_speed_up_the_cutoff(new_cluster, upgraded_count):
    duration = DAY / 24 / 60
    names = [f"node-{index}" for index in range(upgraded_count)]
    start_with_fast_minority(new_cluster, upgraded_names=names, duration="60s")
    time.sleep(25)  # A gain of 10% is then more than the cutoff's step of 2 s.
    assert get_cutoff(new_cluster) <= get_current_time() - duration


def save_planned_event(cluster, release, upgraded_names):
    """Give node-0 a wrong clock, and return the shipment of an event that is 200 days ahead."""
    start_release_cluster(cluster, release, "--shards=1", "--spare-nodes=1")
    restart_processes(cluster, BINARY_PATH, *upgraded_names)
    [event] = make_aged_events(1, -200 * DAY)
    shipment_id = event["shipment_id"]
    cluster.get_api().save_events([event])
    assert cluster.get_api().get_latest([shipment_id]) == {shipment_id: None}
    restart_with_wrong_clocks(cluster, "node-0")
    return shipment_id


@pytest.mark.parametrize("release", [1, 2])
def test_only_upgraded_node_refuses_latest_with_a_wrong_clock(new_cluster, release):
    shipment_id = save_planned_event(new_cluster, release, ["node-0"])
    assert_latest_is_refused(new_cluster.get_api(), shipment_id)


def test_latest_ignores_a_wrong_clock_under_release_2_coordinators(new_cluster):
    shipment_id = save_planned_event(new_cluster, 2, [f"node-{index}" for index in range(4)])
    assert new_cluster.get_api().get_latest([shipment_id]) == {shipment_id: None}


def test_longer_retention_is_accepted_beside_absent_nodes(new_cluster):
    start_with_fast_minority(new_cluster, upgraded_names=["node-0"], duration="30d")
    assert send_duration(new_cluster.get_api(), "3650d").status_code == 200


def test_held_cutoff_is_no_conflict_between_right_clocks(new_cluster):
    cluster = new_cluster
    start_release_cluster(cluster, 2, "--shards=1", "--spare-nodes=1")
    cluster.run_command("retention", "set", "30d", "--yes")
    cluster.kill_processes("node-3")
    time.sleep(62)  # The cutoff then lags by more than the minute by which clocks may differ.
    for name in ("node-0", "node-1"):
        restart_processes(cluster, BINARY_PATH, name)
        assert cluster.get_api(name).get_latest(["A"]) == {"A": None}


@pytest.mark.parametrize("release", [1, 2])
def test_latest_ignores_a_fast_clock_while_the_cutoff_is_held(new_cluster, release):
    cluster = new_cluster
    start_release_cluster(cluster, release, "--shards=1", "--spare-nodes=1")
    api, [event] = cluster.get_api(), make_aged_events(1, -200 * DAY)
    api.save_events([event])
    cluster.run_command("retention", "set", "30d", "--yes")
    cluster.kill_processes("node-2", "node-3")
    wait_until(
        lambda: sum(node["state"] == "down" for node in cluster.get_status()["nodes"]) == 2,
        "two absent nodes",
    )
    cluster.kill_processes("node-0")
    cluster.run_command(
        "local",
        "start",
        "node-0",
        "--binary",
        BINARY_PATH,
        environment={"LD_PRELOAD": WRONG_CLOCK_PATH},
    )
    wait_until(api.is_ready, "the readiness of node-0")
    assert_latest_is_refused(api, event["shipment_id"])
