"""Known bugs of a backup's wait for a paused release 1 copier."""

import contextlib
import time

import pytest

from harness.backups import find_copier, get_failure
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH, run_waybill
from harness.known_issues import mark_known_issue
from harness.network import Network, enter_network_namespace, format_set
from harness.operations import (
    cancel_operation,
    get_operation,
    limit_transfers,
    run_operation,
    submit_operation,
)
from harness.upgrades import restart_processes
from harness.waiting import wait_until
from test_backup_safety import start_mixed_cluster
from test_release_1_copiers import PAUSE_SECONDS, RETAINED_OPERATION_COUNT


@pytest.fixture
def network(tmp_path):
    with enter_network_namespace() as inode, reserve_cluster(tmp_path / "cluster") as cluster:
        start_mixed_cluster(cluster)
        yield Network(inode, cluster)


@mark_known_issue("a refused connection counts as an exit, and the log drops old operations")
@pytest.mark.parametrize("cause", ["rejecting_firewall", "later_operations"])
def test_backup_waits_for_an_undetected_release_1_copier(network, tmp_path, cause):
    cluster, directory = network.cluster, tmp_path / "backups"
    with contextlib.ExitStack() as pause:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
            pause.enter_context(cluster.pause_processes(name))
            cancel_operation(cluster, operation_id)
        if cause == "rejecting_firewall":
            ports = format_set(network.ports[name])
            network.fault_rules.append(f"tcp dport {ports} reject with tcp reset")
            network.apply_rules()
        else:
            for _ in range(RETAINED_OPERATION_COUNT + 2):
                cluster.run_command("node", "undrain", "node-0")
        operation_id = submit_operation(cluster, "backup", directory)
        time.sleep(PAUSE_SECONDS)
        state_during_pause = get_operation(cluster, operation_id)["state"]
        network.fault_rules.clear()
        network.apply_rules()
    wait_until(lambda: not find_copier(cluster, directory), "the end of the cancelled task")
    # Damage depends on a race between the resumed copy and the expiry of its lease.
    assert state_during_pause != "done", f"the backup finished while {name} could replace a part"
    wait_until(lambda: get_operation(cluster, operation_id)["state"] == "done", "the backup")
    run_waybill("backup", "verify", directory)


@mark_known_issue("the log does not show whether an aborted backup has started a copy task")
def test_refused_path_does_not_make_the_next_backup_wait_for_a_silent_node(new_cluster, tmp_path):
    cluster = new_cluster
    start_mixed_cluster(cluster)
    restart_processes(cluster, BINARY_PATH, "node-0", "node-1")
    cluster.wait_until_healthy()
    run_operation(cluster, "backup", tmp_path / "backups")
    assert "neither empty" in get_failure(cluster, "backup", tmp_path)
    with cluster.pause_processes("node-2"):
        wait_until(lambda: cluster.get_replica_state("node-2") == "down", "the timeout of node-2")
        operation_id = submit_operation(cluster, "backup", tmp_path / "backups")
        wait_until(
            lambda: get_operation(cluster, operation_id)["state"] == "done",
            "the backup",
            PAUSE_SECONDS,
        )
