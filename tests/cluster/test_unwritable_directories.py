"""A directory of a node or of a backup that refuses every change."""

import contextlib
import time

import pytest

from harness.backups import find_copier, list_backup_names
from harness.commands import run_tool, run_waybill
from harness.operations import (
    limit_transfers,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.power_loss import find_skip_reason
from harness.prometheus import sum_samples
from harness.single_shard import save_merged_part
from harness.waiting import wait_until

SKIP_REASON = find_skip_reason()
pytestmark = pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))


@contextlib.contextmanager
def make_immutable(directory):
    run_tool("chattr", "+i", directory)
    try:
        yield
    finally:
        run_tool("chattr", "-i", directory)


def test_node_that_cannot_store_a_part_backs_off(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)

    def count_fetched_bytes():
        text = cluster.get_api("node-2").get_response("/metrics").body.decode()
        return sum_samples(text, "waybill_transfer_bytes_total", direction="received")

    directory = cluster.get_data_directory("node-2") / "parts"
    with make_immutable(directory):
        _, [path, _] = save_merged_part(cluster, ["node-0", "node-1"])
        start_time, initial_byte_count = time.monotonic(), count_fetched_bytes()
        time.sleep(3)
        download_count = (count_fetched_bytes() - initial_byte_count) / path.stat().st_size
        assert download_count <= 3 + time.monotonic() - start_time
    wait_until((directory / path.name).exists, "the part on node-2")
    cluster.wait_until_healthy()


def test_backup_that_cannot_remove_its_lock_is_done(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    cluster.bring_up("--shards", 1)
    save_bulk_events(cluster)
    with contextlib.ExitStack() as fault:
        with limit_transfers(cluster):
            operation_id = submit_operation(cluster, "backup", directory)
            wait_until(lambda: find_copier(cluster, directory), "a staged part")
            fault.enter_context(make_immutable(directory / "locks"))
        name = wait_for_operation(cluster, operation_id)["backup"]["name"]
    assert list_backup_names(directory) == [name]
    run_waybill("backup", "verify", directory)
