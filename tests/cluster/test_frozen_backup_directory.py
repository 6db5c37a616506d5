"""Nodes restart while their writes to a frozen backup file system cannot be interrupted."""

import contextlib
from pathlib import Path

import pytest

from harness.backups import find_copier
from harness.commands import run_tool, run_waybill
from harness.etcd import erase_etcd
from harness.etcd_health import wait_until_etcd_is_healthy
from harness.events import assert_stored_once, make_batch
from harness.operations import limit_transfers, run_operation, save_bulk_events, submit_operation
from harness.power_loss import find_skip_reason, mount_file_system
from harness.waiting import wait_until

SKIP_REASON = find_skip_reason()
pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))


def has_uninterruptible_backup_thread(pid):
    with contextlib.suppress(OSError):  # A thread has ended.
        paths = Path(f"/proc/{pid}/task").glob("*/stat")
        return any("(wb-backup) D" in path.read_text() for path in paths)
    return False


def test_recover_restarts_a_node_that_writes_to_a_frozen_file_system(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    cluster.bring_up("--shards", 1)
    events = save_bulk_events(cluster)
    with mount_file_system(directory, 64 << 20):
        with contextlib.ExitStack() as freeze:
            with limit_transfers(cluster):
                submit_operation(cluster, "backup", directory)
                name = wait_until(lambda: find_copier(cluster, directory), "a staged part")
                run_tool("fsfreeze", "--freeze", directory)
                freeze.callback(run_tool, "fsfreeze", "--unfreeze", directory)
            pid = cluster.get_pids()[name]
            wait_until(lambda: has_uninterruptible_backup_thread(pid), "a blocked write")
            for _ in range(2):
                erase_etcd(cluster)
                wait_until_etcd_is_healthy(cluster)
                wait_until(lambda: cluster.get_status()["freeze_reason"], "the freeze of the log")
                assert cluster.run_json_command("recover")["absent_nodes"] == []
                cluster.wait_until_healthy()
                new_events = make_batch(100)
                cluster.get_api(name).save_events(new_events)
                events += new_events
        run_operation(cluster, "backup", directory)
        run_waybill("backup", "verify", directory)
    assert cluster.get_pids()[name] == pid
    assert_stored_once(cluster.get_api(name).export_events(), events)
