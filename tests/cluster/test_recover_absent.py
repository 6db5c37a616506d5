"""`recover` beside an absent node asks for no needless override, and stops no intact shard."""

import contextlib
import time

import pytest

from harness.commands import run_waybill, start_waybill
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch
from harness.interrupted_recovery import interrupt_recovery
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
from harness.workload import hash_shipment_id


def test_intact_shard_serves_stale_reads_while_recover_waits_for_another(cluster, tmp_path):
    damaged_names, intact_names = map(cluster.list_replica_nodes, (0, 1))
    events = save_bulk_events(cluster)
    shipment_id = max((event["shipment_id"] for event in events), key=hash_shipment_id)
    url = cluster.get_api(intact_names[0]).url
    cluster.wait_until_healthy()
    cluster.run_command("local", "stop", *damaged_names)
    for name in damaged_names[1:]:
        for path in cluster.get_data_directory(name).glob("parts/*"):
            path.unlink()
    erase_etcd(cluster)
    cluster.start_processes(*damaged_names[1:])
    read_arguments = "get", shipment_id, "--consistency=stale", "--timeout=3", "--endpoint", url
    run_waybill(*read_arguments)
    arguments = "recover", "--grace=1", "--allow-absent", "--dir", cluster.directory
    with start_waybill(tmp_path / "recover", *arguments) as command:
        wait_until(lambda: "waiting for every node" in command.read_stderr(), "the wait", 30)
        run_waybill(*read_arguments)


def start_shard_and_kill_node(cluster):
    """Return the events that were saved without node-2."""
    cluster.bring_up("--shards", 1)
    cluster.wait_until_healthy()
    for name in cluster.list_processes("coordinator"):
        wait_until(lambda n=name: "registered as" in cluster.read_log(n), f"the start of {name}")
    time.sleep(1)  # Five heartbeats of node-2, which no interface shows.
    cluster.kill_processes("node-2")
    events = make_batch(100)
    cluster.get_api().save_events(events)
    return events


def test_repeated_recover_does_without_the_same_absent_node(new_cluster, tmp_path):
    cluster = new_cluster
    events = start_shard_and_kill_node(cluster)
    coordinator_names = list(cluster.list_processes("coordinator"))
    erase_etcd(cluster)
    arguments = "recover", "--dir", cluster.directory
    with (
        contextlib.ExitStack() as pause,
        start_waybill(tmp_path / "recover", *arguments, "--grace=3") as command,
    ):
        wait_until(lambda: "surveying the nodes" in command.read_stderr(), "the survey")
        pause.enter_context(cluster.pause_processes(*coordinator_names))  # It writes no record.
        wait_until(lambda: "verifying the parts" in command.read_stderr(), "the fence")
    run_waybill(*arguments, "--grace=1", "--timeout=8")
    assert_stored_once(cluster.get_api().export_events(), events)


@pytest.mark.soak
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


def test_forced_recover_of_a_complete_log_trusts_running_replicas(new_cluster):
    events = start_shard_and_kill_node(new_cluster)
    new_cluster.run_command("recover", "--force", "--grace", 1, "--timeout", 10)
    assert_stored_once(new_cluster.get_api().export_events(), events)
