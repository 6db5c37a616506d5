"""The open bugs of `recover`."""

import os

from harness import disk_faults
from harness.etcd import erase_etcd
from harness.events import make_batch
from harness.interrupted_recovery import interrupt_recovery
from harness.known_issues import mark_known_issue
from harness.operations import (
    add_node,
    add_node_beside,
    list_shard_ids,
    run_operation,
    save_bulk_events,
    set_settings,
    submit_operation,
    wait_for_replica_state,
)
from harness.single_shard import NODE_NAMES
from harness.unmerged_parts import FIRST_RECORD_OFFSET, save_unmerged_part
from harness.waiting import wait_until


@mark_known_issue("the new log has no record of a part whose rows the replicas must insert again")
def test_repeated_recover_reports_damage_of_a_part_outside_the_manifest(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    journal_paths = {name: cluster.get_data_directory(name) / "manifests" for name in NODE_NAMES}
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name, path in journal_paths.items():
        disk_faults.copy_directory(path, tmp_path / name)
    cluster.bring_up()
    events = save_unmerged_part(cluster)
    # As a power loss can do.
    for name, path in journal_paths.items():
        disk_faults.copy_directory(tmp_path / name, path)
    interrupt_recovery(cluster)
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)
    cluster.start_processes(*NODE_NAMES)
    result = cluster.run_command("recover", expected_exit_code=None)
    if result.returncode == 0 or "nothing to recover" in result.stderr:
        cluster.wait_until_healthy()
        assert cluster.get_api().count_events() == len(events)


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
    assert result.returncode == 0, result.stderr


@mark_known_issue("a replica counts as current only if it has seen a record that the log lacks")
def test_forced_recover_of_a_complete_log_trusts_running_replicas(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.wait_until_healthy()
    cluster.kill_processes("node-2")
    cluster.get_api().save_events(make_batch(100))
    cluster.run_command("recover", "--force", "--grace", 1, "--timeout", 10)


@mark_known_issue("the answers equal those of a cluster that never had the new replica")
def test_recover_notices_an_absent_holder_that_no_answering_node_knows(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events = make_batch(200)
    cluster.get_api().save_events(events[:100])
    cluster.wait_until_healthy()
    coordinator_names = list(cluster.list_processes("coordinator"))
    # These have run since before the loss, so `recover` needs no --allow-absent for node-0.
    with cluster.pause_processes("node-1", "node-2"):
        new_name = add_node(cluster, "rack-3")
        run_operation(cluster, "replica", "add", "--shard", 1, "--node", new_name)
        cluster.get_api().save_events(events[100:])
        cluster.kill_processes("node-0", new_name, *coordinator_names)
        erase_etcd(cluster)
    cluster.start_processes(*coordinator_names)
    result = cluster.run_command("recover", "--grace=1", "--timeout=10", expected_exit_code=None)
    if result.returncode == 0:
        assert cluster.get_api("node-1").count_events() == len(events)
