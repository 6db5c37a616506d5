"""Open bugs beside faulty disks. See README.md."""

import time

import pytest

from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.events import make_batch
from harness.failing_io import FailingIo
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import run_operation, save_bulk_events, submit_operation
from harness.power_loss import find_skip_reason
from harness.single_shard import NODE_NAMES
from harness.small_disks import fill_disk, reserve_cluster_with_small_disks
from harness.units import MIB
from harness.upgrades import start_previous_release
from test_merge_backlog import make_large_batch

RETRY_TIMEOUT_SECONDS = 20  # Twice the time after which an insert part moves to a file.


def post_with_retries(api, events):
    """Return the first response with status 200, or the last one after RETRY_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while (response := api.post_events(events)).status_code != 200 and time.monotonic() < deadline:
        time.sleep(0.2)
    return response


@mark_known_issue("insert parts that cannot move to files stay in memory, which has a limit")
def test_shard_accepts_writes_while_no_staged_part_can_be_created(new_cluster, tmp_path):
    cluster, failing_io = new_cluster, FailingIo(tmp_path / "rule")
    cluster.bring_up("--shards=1", environment=failing_io.environment)
    api = cluster.get_api()
    # It matches the outputs of merges, and the temporary files of insert parts.
    failing_io.start_failures("open", "EIO", "*/data/staging/0*")
    for _ in range(40):  # 80 MB: above the limit for slow merges, and below 96 MiB.
        api.save_events(make_large_batch())
    for batch_index in range(40, 150):
        response = post_with_retries(api, make_large_batch())
        assert response.status_code == 200 or b"waiting for a merge" in response.body, response
        with expect_known_issue():
            assert response.status_code == 200, f"batch {batch_index}: {response.body}"
    assert api.count_events() == 1500


@pytest.mark.skipif(find_skip_reason() is not None, reason=str(find_skip_reason()))
@mark_known_issue("a node of release 3 neither checks its disk nor stops its task")
def test_restore_on_nodes_of_release_3_leaves_space_to_writes(tmp_path):
    with reserve_cluster(tmp_path / "source") as source:
        start_previous_release(source, "--shards", 1)
        for _ in range(12):  # 95 MiB.
            save_bulk_events(source)
        run_operation(source, "backup", tmp_path / "backups")
    with reserve_cluster_with_small_disks(tmp_path, NODE_NAMES, 300 * MIB) as cluster:
        start_previous_release(cluster, "--shards", 1)
        coordinator_names = list(cluster.list_processes("coordinator"))
        cluster.run_command("local", "stop", *coordinator_names)
        cluster.run_command("local", "start", *coordinator_names, "--binary", BINARY_PATH)
        cluster.wait_until_healthy()
        for name in NODE_NAMES:
            fill_disk(cluster, name, 95 * MIB)
        submit_operation(cluster, "restore", tmp_path / "backups")
        for _ in range(30):
            time.sleep(1)
            response = cluster.get_api().post_events(make_batch(1))
            with expect_known_issue():
                assert b"the disk is full" not in response.body
