"""Faults of a link that small calls between the replicas of a shard would not show."""

import time

from harness.events import make_batch
from harness.health import get_stop_refusal, wait_until_safe_to_stop
from harness.network import start_isolated_cluster
from harness.waiting import wait_until


def find_link_problem(api):
    problems = api.get_response("/v1/cluster").parse_json()["problems"]
    return next((problem for problem in problems if problem["kind"] == "link_down"), None)


def test_status_names_a_node_that_cannot_reach_another_shard(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 2) as cluster:
        gateway_name, peer_name, _ = cluster.list_replica_nodes(1)
        replica_names = cluster.list_replica_nodes(0)
        peer_api = cluster.get_api(peer_name)

        def write_and_check():
            cluster.get_api(gateway_name).post_events(make_batch(40))
            expected_text = f"{gateway_name} cannot reach {replica_names[0]}"
            return expected_text in str(find_link_problem(peer_api))

        with cluster.network.partition_two_way([gateway_name], replica_names):
            wait_until(write_and_check, "the problem")
        wait_until(lambda: not find_link_problem(peer_api), "the end of the problem")


def test_stop_does_not_count_on_a_link_that_drops_large_packets(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1) as cluster:
        api, names = cluster.get_api(), ["node-1", "node-2"]
        matches = cluster.network.build_one_way_matches(names, names)
        with cluster.network.drop_packets(matches, "meta length > 1500"):
            wait_until(lambda: find_link_problem(api), "the problem")
            deadline = time.monotonic() + 6  # Covers several reconnections.
            while time.monotonic() < deadline:
                get_stop_refusal(cluster, "node-0")
                api.save_events(make_batch(40))
        wait_until_safe_to_stop(cluster, "node-0")


def test_stop_does_not_count_on_a_link_that_has_just_failed(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1) as cluster:
        names = ["node-1", "node-2"]
        wait_until_safe_to_stop(cluster, "node-0")
        matches = cluster.network.build_one_way_matches(names, names)
        with cluster.network.drop_packets(matches, "meta length > 1500"):
            assert "shard 1" in get_stop_refusal(cluster, "node-0")
        wait_until_safe_to_stop(cluster, "node-0")
