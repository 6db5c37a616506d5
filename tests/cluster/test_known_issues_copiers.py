"""Known cases in which a backup does not wait for a paused release 1 copier."""

import contextlib
import time

import pytest

from harness.backups import find_copier
from harness.cluster import reserve_cluster
from harness.commands import run_waybill
from harness.known_issues import mark_known_issue
from harness.network import Network, enter_network_namespace, format_set
from harness.operations import cancel_operation, get_operation, limit_transfers, submit_operation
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
