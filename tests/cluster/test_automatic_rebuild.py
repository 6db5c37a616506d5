"""Rebuilds of lost nodes, their suspension, and the refusals that protect a shard's replicas."""

import shutil
import time

from harness.operations import (
    assert_settled,
    count_replicas,
    get_nodes,
    get_refusal,
    list_operations,
    run_operation,
    set_settings,
    wait_for_operation,
)
from harness.recorded_load import record_load
from harness.scenarios import wait_for_empty_directories
from harness.waiting import wait_until

REBUILD_DELAY_SECONDS = 3
RACK_NODES = ("node-0", "node-3")  # The nodes with replicas in rack-0.
SPARE_NODE = "node-6"  # Also in rack-0.


def wait_until_down(cluster, *names):
    wait_until(
        lambda: all(get_nodes(cluster)[name]["state"] == "down" for name in names), f"{names} down"
    )


def assert_no_rebuild(load, expected_reason):
    cluster = load.cluster
    wait_until(
        lambda: expected_reason in (cluster.get_status()["rebuild_suspension_reason"] or ""),
        f"the suspension reason {expected_reason!r}",
    )
    time.sleep(2 * REBUILD_DELAY_SECONDS)
    load.wait_for_service()
    assert list_operations(cluster) == []


def test_rebuild_waits_for_maintenance_mode_and_a_rack_outage(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards=2", "--spare-nodes=1")
    lost_node, returning_node = RACK_NODES
    with record_load(cluster) as load:
        set_settings(cluster, rebuild_delay=f"{REBUILD_DELAY_SECONDS}s", maintenance_mode=True)
        cluster.kill_processes(lost_node)
        assert_no_rebuild(load, "maintenance mode")

        cluster.kill_processes(returning_node)
        wait_until_down(cluster, *RACK_NODES)
        set_settings(cluster, maintenance_mode=False)
        assert_no_rebuild(load, "mass outage")

        cluster.start_processes(returning_node)
        [operation] = wait_until(lambda: list_operations(cluster), "a rebuild")
        assert (operation["kind"], operation["node"]) == ("rebuild_node", lost_node)
        wait_for_operation(cluster, operation["id"])
        assert_settled(cluster)
        assert count_replicas(cluster)[SPARE_NODE] == 1

        # It learns of its release at the start.
        cluster.start_processes(lost_node)
        wait_for_empty_directories(cluster, [lost_node])
        assert count_replicas(cluster)[lost_node] == 0


def test_refusals_keep_three_complete_replicas(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards=1", "--spare-nodes=1")
    removal = ("replica", "remove", "--shard=1", "--node=node-0")
    with record_load(cluster) as load:
        assert "fewer than three" in get_refusal(cluster, "node", "drain", "node-1")
        run_operation(cluster, "replica", "add", "--shard=1", "--node=node-3")
        cluster.kill_processes("node-1")
        wait_until_down(cluster, "node-1")
        assert "fewer than three complete" in get_refusal(cluster, *removal)
        assert "is down" in get_refusal(cluster, "rebalance")
        assert "has a replica" in get_refusal(cluster, "node", "forget", "node-1")

        # A drain is accepted, but must not release anything before the third replica is back.
        drain = cluster.run_json_command("node", "drain", "node-0")
        time.sleep(1)
        load.wait_for_service()
        assert count_replicas(cluster)["node-0"] == 1
        shutil.rmtree(cluster.get_data_directory("node-1"))
        cluster.start_processes("node-1")
        wait_for_operation(cluster, drain["id"])
        assert_settled(cluster)
