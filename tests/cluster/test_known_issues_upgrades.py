"""Known bugs of clusters in which some processes still run an older release."""

import json

from harness.clocks import restart_with_wrong_clocks, start_with_fast_minority
from harness.commands import BINARY_PATH
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.retention import DAY, make_aged_events
from harness.upgrades import restart_processes, start_release_cluster


def start_with_one_upgraded_node(cluster, release):
    start_release_cluster(cluster, release, "--shards=1", "--spare-nodes=1")
    restart_processes(cluster, BINARY_PATH, "node-3")
    return cluster.get_api("node-3")


@mark_known_issue("no upgraded process takes part in the decision")
def test_minority_of_release_2_clocks_expires_nothing(new_cluster):
    start_with_fast_minority(new_cluster, upgraded_names=["node-2"])
    api = new_cluster.get_api()
    api.save_events(make_aged_events(100, DAY))
    body = json.dumps({"duration": "30d", "confirm": True})
    api.send_request("POST", "/v1/retention", body, {"Content-Type": "application/json"})
    assert api.count_events() == 100


@mark_known_issue("an older appender reveals no time that is ahead of its own clock")
def test_latest_ignores_a_slow_clock_that_release_2_coordinators_share(new_cluster):
    api = start_with_one_upgraded_node(new_cluster, 2)
    [event] = make_aged_events(1, -200 * DAY)
    api.save_events([event])
    restart_with_wrong_clocks(new_cluster, "node-0", "node-1", "node-2")
    assert api.get_latest([event["shipment_id"]])[event["shipment_id"]] is not None


@mark_known_issue("a release 1 replica cannot look for a name in another letter case")
def test_other_letter_case_is_refused_beside_release_1_replicas(new_cluster):
    api = start_with_one_upgraded_node(new_cluster, 1)
    api.save_events([make_event("A", Carrier="north")])
    api.run_query("/v1/query", {"where": {"carrier": "north"}}, consistency="strong").parse_error(
        400
    )
