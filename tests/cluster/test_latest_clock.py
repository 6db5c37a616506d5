"""The default `to` of latest follows the cluster's time, not one node's clock."""

import datetime
import json
import time

import pytest

from harness.clocks import WRONG_CLOCK_PATH, assert_latest_is_refused, restart_with_wrong_clocks
from harness.events import TIME_FORMAT
from harness.waiting import wait_until


def wait_for_latest_status(cluster, expected_status):
    apis = [cluster.get_api(name) for name in cluster.list_processes("node")]
    wait_until(
        lambda: all(api.get_latest(["A"])["A"]["status"] == expected_status for api in apis),
        f"the status {expected_status} on every node",
    )


def test_one_clock_changes_no_answer(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    now = datetime.datetime.now(datetime.UTC)
    cluster.get_api().save_events(
        [
            {
                "shipment_id": "A",
                "event_time": (now + datetime.timedelta(days=day_count)).strftime(TIME_FORMAT),
                "status": status,
            }
            for day_count, status in ((0, "in_transit"), (200, "delivered"))
        ]
    )
    restart_with_wrong_clocks(cluster, "node-0")
    wait_for_latest_status(cluster, "in_transit")
    # Two reports have no single median.
    cluster.run_command("local", "stop", "node-2")
    wait_until(lambda: cluster.get_replica_state("node-2") == "down", "the absence of node-2")
    deadline = time.monotonic() + 2  # Several heartbeats.
    while time.monotonic() < deadline:
        assert cluster.get_api().get_latest(["A"])["A"]["status"] == "in_transit"
    cluster.start_processes("node-2")
    # The first answer of a new run already uses the median.
    cluster.wait_until_healthy()
    api = cluster.get_api()
    cluster.kill_processes("node-0")
    cluster.run_command("local", "start", "node-0", environment={"LD_PRELOAD": WRONG_CLOCK_PATH})
    assert api.get_latest(["A"])["A"]["status"] == "in_transit"
    # Now the clock of node-2 is the one that is behind.
    restart_with_wrong_clocks(cluster, "node-1")
    wait_for_latest_status(cluster, "delivered")


def start_without_a_median(cluster, *wrong_names):
    """Leave three of six nodes running, restart wrong_names, and return the expected date."""
    cluster.bring_up("--shards=1", "--spare-nodes=3")
    now = datetime.datetime.now(datetime.UTC)
    times = [(now + datetime.timedelta(days=count)).strftime(TIME_FORMAT) for count in (0, 200)]
    cluster.get_api().save_events([{"shipment_id": "A", "event_time": text} for text in times])
    stopped_names = {*wrong_names, "node-3", "node-4", "node-5"}
    cluster.kill_processes(*stopped_names)
    wait_until(
        lambda: (
            stopped_names
            <= {node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "down"}
        ),
        "the absence of the nodes",
    )
    cluster.run_command(
        "local", "start", *wrong_names, environment={"LD_PRELOAD": WRONG_CLOCK_PATH}
    )
    return times[0][:10]


def test_wrong_clock_decides_nothing_while_half_of_the_nodes_are_down(new_cluster):
    start_without_a_median(new_cluster, "node-0")
    wait_until(new_cluster.get_api().is_ready, "the readiness of node-0")
    assert_latest_is_refused(new_cluster.get_api(), "A")


def test_new_run_does_not_adopt_the_time_of_the_coordinators_and_a_minority(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards=1", "--spare-nodes=2")
    restart_with_wrong_clocks(cluster, "node-1", "node-2", *cluster.list_processes("coordinator"))
    cluster.kill_processes("node-0", "node-3", "node-4")
    wait_until(
        lambda: [node["state"] for node in cluster.get_status()["nodes"]].count("down") == 3,
        "the absence of the nodes",
    )
    cluster.start_processes("node-0")
    wait_until(cluster.get_api().is_ready, "the readiness of node-0")
    assert_latest_is_refused(cluster.get_api(), "A")


def test_latest_is_refused_while_most_of_the_few_known_clocks_are_wrong(new_cluster):
    expected_date = start_without_a_median(new_cluster, "node-0", "node-1")
    api, body = new_cluster.get_api(), json.dumps({"shipment_ids": ["A"]})
    wait_until(api.is_ready, "the readiness of node-0")

    def is_refused():
        response = api.send_request(
            "POST", "/v1/shipments/latest", body, {"Content-Type": "application/json"}
        )
        if response.status_code == 200:
            assert response.parse_json()["latest"]["A"]["event_time"][:10] == expected_date
        return response.status_code == 503 and b"correct the clocks" in response.body

    wait_until(is_refused, "a refusal that names the clocks")
    assert api.get_latest(["A"], to="2200-01-01T00:00:00Z")["A"]


@pytest.mark.parametrize(
    ("spare_count", "wrong_names"),
    [(0, ["node-0", "coordinator-0", "coordinator-1", "coordinator-2"]), (2, ["node-0", "node-3"])],
    ids=["tie beside wrong coordinators", "majority of the reports"],
)
def test_absent_nodes_do_not_let_a_minority_of_clocks_decide(new_cluster, spare_count, wrong_names):
    cluster = new_cluster
    cluster.bring_up("--shards=1", f"--spare-nodes={spare_count}")
    now = datetime.datetime.now(datetime.UTC)
    times = [(now + datetime.timedelta(days=count)).strftime(TIME_FORMAT) for count in (0, 200)]
    api = cluster.get_api("node-1")
    api.save_events([{"shipment_id": "A", "event_time": text} for text in times])
    restart_with_wrong_clocks(cluster, *wrong_names)
    cluster.kill_processes(*set(cluster.list_processes("node")) - {"node-1", *wrong_names})
    wait_until(lambda: cluster.get_replica_state("node-2") == "down", "the absence of node-2")
    deadline = time.monotonic() + 2  # Several heartbeats.
    while time.monotonic() < deadline:
        assert api.get_latest(["A"])["A"]["event_time"][:10] == times[0][:10]
