"""A move that is cancelled beside two lost nodes leaves no fourth replica for good."""

from harness.events import assert_stored_once, make_batch
from harness.operations import (
    assert_settled,
    cancel_operation,
    count_replicas,
    set_settings,
    submit_operation,
    wait_for_replica_state,
)
from harness.waiting import wait_until


def test_fourth_replica_is_removed_when_the_nodes_return(new_cluster):
    cluster, events = new_cluster, make_batch(100)
    cluster.bring_up("--shards=1", "--spare-nodes=1")
    cluster.get_api().save_events(events)
    cluster.kill_processes("node-1")
    # Without node-1, the move cannot go beyond the promotion.
    operation_id = submit_operation(cluster, "node", "replace", "node-0", "node-3")
    wait_for_replica_state(cluster, 1, "node-3", "ready")
    cluster.kill_processes("node-0")
    set_settings(cluster, rebuild_delay="3s")
    assert cancel_operation(cluster, operation_id)["state"] == "cancelled"
    set_settings(cluster, rebuild_delay="30m")
    assert len(count_replicas(cluster)) == 4
    cluster.start_processes("node-0", "node-1")
    wait_until(lambda: len(count_replicas(cluster)) == 3, "the removal of the fourth replica")
    wait_until(lambda: not cluster.get_status()["operations"], "the end of the operations")
    assert_settled(cluster)
    assert_stored_once(cluster.get_api().export_events(), events)
