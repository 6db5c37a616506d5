"""Known bugs of the detection of partial faults."""

import contextlib
import time

import pytest

from harness.events import make_batch
from harness.failing_io import FailingIo
from harness.known_issues import mark_known_issue
from harness.network import start_isolated_cluster
from harness.operations import count_replicas, run_operation, set_settings, submit_operation
from harness.waiting import wait_until

TIMEOUT_SECONDS = 15


@pytest.fixture
def failing_io(new_cluster, tmp_path):
    """Start new_cluster with one shard and three spares, under the control of the result."""
    control = FailingIo(tmp_path / "rule")
    new_cluster.bring_up("--shards=1", "--spare-nodes=3", environment=control.environment)
    yield control
    with contextlib.suppress(FileNotFoundError):
        control.stop_failures()


def write_until(api, is_finished, description):
    def write_and_check():
        api.post_events(make_batch(40))
        return is_finished()

    wait_until(write_and_check, description, TIMEOUT_SECONDS)


def is_safe_to_stop(api, name):
    return api.get_response(f"/v1/nodes/{name}/safe-to-stop").parse_json()["safe"]


@mark_known_issue("the disk probe reads no part, and a writer runs no merge")
def test_stop_does_not_count_on_a_writer_whose_part_reads_hang(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")
    failing_io.start_hanging("read", "*/node-0/data/parts/*")
    write_until(api, lambda: not is_safe_to_stop(api, "node-1"), "a refusal")


@mark_known_issue("only a node that is down, is full or fails its disk probe counts as faulty")
def test_node_whose_part_reads_hang_is_rebuilt(new_cluster, failing_io):
    set_settings(new_cluster, rebuild_delay="3s")
    failing_io.start_hanging("read", "*/node-2/data/parts/*")
    api = new_cluster.get_api("node-3")
    write_until(api, lambda: count_replicas(new_cluster)["node-2"] == 0, "the rebuild")


@mark_known_issue("only the replacement of a node that is down or full precedes other moves")
def test_node_whose_part_reads_hang_is_replaced_behind_another_move(new_cluster, failing_io):
    for shard_id in (1, 2, 3):
        run_operation(new_cluster, "shard", "split", shard_id)
    api = new_cluster.get_api("node-3")
    failing_io.start_hanging("read", "*/node-2/data/parts/*")
    deadline = time.monotonic() + 30  # The hung reads must occupy all of the node's workers.
    while time.monotonic() < deadline:
        api.post_events(make_batch(40))
        time.sleep(0.05)
    submit_operation(new_cluster, "node", "replace", "node-1", "node-4")
    submit_operation(new_cluster, "node", "replace", "node-2", "node-5")
    write_until(api, lambda: count_replicas(new_cluster)["node-2"] == 0, "the replacement")


@mark_known_issue("the probes of a link are small, and succeed after each reconnection")
def test_stop_does_not_count_on_a_link_that_drops_large_packets(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 1) as cluster:
        api, names = cluster.get_api(), ["node-1", "node-2"]
        matches = cluster.network.build_one_way_matches(names, names)
        with cluster.network.drop_packets(matches, "meta length > 1500"):
            wait_until(lambda: not is_safe_to_stop(api, "node-0"), "a refusal", TIMEOUT_SECONDS)


@mark_known_issue("a node monitors only the links to the replicas of its own shards")
def test_status_names_a_node_that_cannot_reach_another_shard(tmp_path):
    with start_isolated_cluster(tmp_path / "cluster", 2) as cluster:
        gateway_name, peer_name, _ = cluster.list_replica_nodes(1)
        peer_api = cluster.get_api(peer_name)

        def is_link_reported():
            problems = peer_api.get_response("/v1/cluster").parse_json()["problems"]
            return {"link_down", "node_unreachable"} & {problem["kind"] for problem in problems}

        with cluster.network.partition_two_way([gateway_name], cluster.list_replica_nodes(0)):
            write_until(cluster.get_api(gateway_name), is_link_reported, "the problem")


@mark_known_issue("one timely probe clears the disk error")
def test_stop_does_not_count_on_a_disk_that_hangs_repeatedly(new_cluster, failing_io):
    api = new_cluster.get_api("node-3")

    def has_disk_error():
        return any(node["disk_error"] for node in new_cluster.get_status()["nodes"])

    for _ in range(2):
        wait_until(lambda: not has_disk_error(), "a timely probe")
        failing_io.start_hanging("sync", "*/node-2/data/*")
        wait_until(has_disk_error, "the disk error")
        failing_io.stop_failures()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert not is_safe_to_stop(api, "node-1")
        time.sleep(0.2)
