"""The open bugs of `recover`."""

from harness.events import make_batch
from harness.interrupted_recovery import interrupt_recovery
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import (
    add_node_beside,
    list_shard_ids,
    save_bulk_events,
    set_settings,
    submit_operation,
    wait_for_replica_state,
)
from harness.single_shard import NODE_NAMES
from harness.waiting import wait_until


@mark_known_issue("a seeding replica that has registered in the new epoch counts as emptied")
def test_repeated_recover_accepts_a_seeding_replica_that_has_registered(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    save_bulk_events(cluster)
    spare_name = add_node_beside(cluster, "node-0")
    set_settings(cluster, max_transfer_rate="1KiB/s")
    submit_operation(cluster, "node", "replace", "node-0", spare_name)
    wait_for_replica_state(cluster, list_shard_ids(cluster)[0], spare_name, "seeding")
    cluster.kill_processes(spare_name)
    cluster.get_api().save_events(make_batch(100))
    cluster.run_command("local", "stop", *NODE_NAMES)
    interrupt_recovery(cluster, "--allow-absent")
    log_offset = len(cluster.read_log(spare_name))
    cluster.start_processes(spare_name)
    wait_until(
        lambda: "registered as a node" in cluster.read_log(spare_name)[log_offset:],
        "the registration of the seeding node",
    )
    cluster.run_command("recover", "--force", "--timeout", 2, expected_exit_code=1)
    cluster.start_processes(*NODE_NAMES)
    result = cluster.run_command("recover", "--force", "--timeout", 10, expected_exit_code=None)
    with expect_known_issue():
        assert result.returncode == 0, result.stderr


@mark_known_issue("a replica counts as current only if it has seen a record that the log lacks")
def test_forced_recover_of_a_complete_log_trusts_running_replicas(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.wait_until_healthy()
    cluster.kill_processes("node-2")
    cluster.get_api().save_events(make_batch(100))
    with expect_known_issue():
        cluster.run_command("recover", "--force", "--grace", 1, "--timeout", 10)
