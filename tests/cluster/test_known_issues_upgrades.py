"""Known bugs of clusters in which some processes still run an older release."""

import json

from harness.clocks import restart_with_wrong_clocks
from harness.commands import BINARY_PATH
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.retention import DAY, make_aged_events
from harness.upgrades import restart_processes, start_release_cluster
from harness.waiting import wait_until


def start_with_one_upgraded_node(cluster, release):
    start_release_cluster(cluster, release, "--shards=1", "--spare-nodes=1")
    restart_processes(cluster, BINARY_PATH, "node-3")
    return cluster.get_api("node-3")


@mark_known_issue("an older appender takes the median of the running nodes' clocks")
def test_minority_of_clocks_expires_nothing_under_release_2_coordinators(new_cluster):
    cluster = new_cluster
    start_release_cluster(cluster, 2, "--shards=1", "--spare-nodes=2")
    restart_processes(cluster, BINARY_PATH, "node-0")
    api = cluster.get_api()
    api.save_events(make_aged_events(100, DAY))
    restart_with_wrong_clocks(cluster, "node-0", "node-1", *cluster.list_processes("coordinator"))
    cluster.kill_processes("node-3", "node-4")
    wait_until(
        lambda: [node["state"] for node in cluster.get_status()["nodes"]].count("down") == 2,
        "the absence of the spares",
    )
    body = json.dumps({"duration": "30d", "confirm": True})
    api.send_request("POST", "/v1/retention", body, {"Content-Type": "application/json"})
    assert api.count_events() == 100


@mark_known_issue("an older coordinator sends no median of the clocks")
def test_latest_ignores_a_wrong_clock_under_release_2_coordinators(new_cluster):
    api = start_with_one_upgraded_node(new_cluster, 2)
    [planned_event] = make_aged_events(1, -200 * DAY)
    api.save_events([planned_event])
    restart_with_wrong_clocks(new_cluster, "node-3")
    shipment_id = planned_event["shipment_id"]
    assert api.get_latest([shipment_id]) == {shipment_id: None}


@mark_known_issue("a release 1 replica cannot look for a name in another letter case")
def test_other_letter_case_is_refused_beside_release_1_replicas(new_cluster):
    api = start_with_one_upgraded_node(new_cluster, 1)
    api.save_events([make_event("A", Carrier="north")])
    api.run_query("/v1/query", {"where": {"carrier": "north"}}, consistency="strong").parse_error(
        400
    )
