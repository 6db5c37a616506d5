"""A node that reaches the other nodes, but no coordinator, while the shards change."""

import pytest

from harness.events import make_batch
from harness.network import start_isolated_cluster
from harness.operations import get_nodes, run_operation
from harness.waiting import wait_until

NODE_NAME = "node-9"


def split_shard(cluster):
    run_operation(cluster, "shard", "split", 1)


def move_every_replica(cluster):
    nodes = get_nodes(cluster)
    spare_names = {nodes[name]["rack"]: name for name in ("node-6", "node-7", "node-8")}
    for name in cluster.list_replica_nodes(0):
        run_operation(cluster, "node", "replace", name, spare_names[nodes[name]["rack"]])


@pytest.mark.parametrize("change_shards", [split_shard, move_every_replica])
def test_node_without_coordinators_is_not_ready_once_it_misroutes(tmp_path, change_shards):
    with start_isolated_cluster(tmp_path / "cluster", 2, "--spare-nodes=4") as cluster:
        api = cluster.get_api(NODE_NAME)
        coordinator_names = list(cluster.list_processes("coordinator"))
        with cluster.network.partition_two_way([NODE_NAME], coordinator_names):
            wait_until(
                lambda: "no coordinator is available" in cluster.read_log(NODE_NAME), "the cut"
            )
            api.save_events(make_batch(50))
            wait_until(api.is_ready, "readiness before the change")
            change_shards(cluster)
            wait_until(
                lambda: b"the shards have changed" in api.send_request("GET", "/readyz").body,
                "a failed readiness check",
            )
            assert not api.is_ready()
        wait_until(api.is_ready, "readiness after the cut")
        api.save_events(make_batch(50))
