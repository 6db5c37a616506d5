"""/readyz and the answers of a node that clients reach, but the cluster does not."""

import pytest

from harness.api import build_timeline_path
from harness.events import make_batch
from harness.network import start_isolated_cluster
from harness.waiting import wait_until

ISOLATION_TEXT = "reaches neither a coordinator nor most other nodes"


@pytest.mark.parametrize(
    "isolated_names",
    [["node-1"], ["node-1", "node-2"], ["node-1", "node-4", "coordinator-1", "etcd-1"]],
)
def test_isolated_node_is_not_ready_and_refuses_requests(isolated_cluster, isolated_names):
    cluster, api, events = isolated_cluster, isolated_cluster.get_api("node-1"), make_batch(40)
    api.save_events(events)
    paths = [build_timeline_path(event["shipment_id"]) for event in events]
    other_names = cluster.list_processes().keys() - set(isolated_names)
    with cluster.network.partition_two_way(isolated_names, other_names):
        wait_until(lambda: not api.is_ready(), "a 503 from /readyz")
        assert ISOLATION_TEXT in api.send_request("GET", "/readyz").parse_error(503)["message"]
        # This text comes only from the check that precedes every wait.
        response = api.post_events(make_batch(3))
        assert ISOLATION_TEXT in response.parse_error(503)["message"]
        assert response.parse_json(503)["unsaved"] == [0, 1, 2]
        # A TCP load balancer can send the retry elsewhere only on a new connection.
        assert response.headers["Connection"] == "close"
        for consistency in ("bounded", "strong"):
            response = api.send_request("GET", paths[0], consistency=consistency)
            assert ISOLATION_TEXT in response.parse_error(503)["message"]
        responses = [api.send_request("GET", path, consistency="stale") for path in paths]
        refusals = [response for response in responses if response.status_code != 200]
        assert len(refusals) < len(responses)
        assert all(ISOLATION_TEXT in refusal.parse_error(503)["message"] for refusal in refusals)
        wait_until(cluster.get_api("node-3").is_ready, "the readiness of the majority")
    wait_until(api.is_ready, "a 200 from /readyz")
    api.save_events(make_batch(3))


def test_nodes_stay_ready_without_coordinators_while_they_can_route_reads(cluster):
    api, events = cluster.get_api("node-0"), make_batch(40)
    api.save_events(events)
    paths = [build_timeline_path(event["shipment_id"]) for event in events]
    cluster.kill_processes(*cluster.list_processes("coordinator"), "node-1", "node-2")
    # The failure of a strong read takes longer than the detection of a partition.
    response = api.send_request("GET", paths[0], consistency="strong")
    assert ISOLATION_TEXT not in response.parse_error(503)["message"]
    assert api.is_ready() and cluster.get_api("node-3").is_ready()
    assert any(api.send_request("GET", path).status_code == 200 for path in paths)


def test_minority_is_isolated_although_it_has_most_nodes_of_three_shards(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 4) as cluster:
        names = {f"node-{index}" for index in (0, 1, 3, 4, 6)}
        apis = [cluster.get_api(name) for name in names]
        with cluster.network.partition_two_way(names, cluster.list_processes().keys() - names):
            wait_until(lambda: not any(api.is_ready() for api in apis), "a 503 from each /readyz")
