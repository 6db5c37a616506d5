"""Open bugs of an upgrade from release 3. See README.md."""

import datetime
import itertools
import time

import pytest

from harness import disk_faults
from harness.commands import BINARY_PATH
from harness.etcd import erase_etcd
from harness.events import TIME_FORMAT, make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.power_loss import find_skip_reason
from harness.single_shard import NODE_NAMES, save_merged_part
from harness.small_disks import fill_disk, free_disk, reserve_cluster_with_small_disks
from harness.upgrades import replace_binary, restart_processes, start_previous_release
from test_export_order import save_ties
from test_full_disk import save_unjournaled_parts
from test_write_counts import post_with_key

SKIP_REASON = find_skip_reason()
LATEST_HORIZON = datetime.timedelta(minutes=5)
ONE_SECOND = datetime.timedelta(seconds=1)
PAUSE_SECONDS = 3
PAUSE_COUNT = 12


@mark_known_issue("release 3 could misread the cursor that such a client computes")
def test_unfinalized_plain_export_has_the_timeline_order(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    events, time_range = save_ties(new_cluster.get_api(), 0, 30)
    exported_events = new_cluster.get_api().export_events(**time_range)
    with expect_known_issue():
        assert exported_events == events


@mark_known_issue("release 3 dates a sample of the cluster's time by its arrival")
@pytest.mark.parametrize("old_role", ["node", "coordinator"])
def test_latest_has_a_recent_event_after_a_pause_of_release_3(new_cluster, old_role):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    new_role = "coordinator" if old_role == "node" else "node"
    restart_processes(cluster, BINARY_PATH, *cluster.list_processes(new_role))
    apis = [cluster.get_api(name) for name in NODE_NAMES]
    coordinator_names = cluster.list_processes("coordinator")
    paused_names = itertools.cycle([NODE_NAMES, *([name] for name in coordinator_names)])
    for index in range(PAUSE_COUNT):
        # The default `to` passes this time during the first second of the pause.
        event_time = datetime.datetime.now(datetime.UTC) + LATEST_HORIZON + ONE_SECOND
        shipment_id = f"S{index}"
        apis[0].save_events(
            [{"shipment_id": shipment_id, "event_time": event_time.strftime(TIME_FORMAT)}]
        )
        with cluster.pause_processes(*next(paused_names)):
            time.sleep(PAUSE_SECONDS)
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            results = [api.get_latest([shipment_id]) for api in apis]
            with expect_known_issue():
                assert all(result.get(shipment_id) for result in results), (index, results)


@mark_known_issue("a gateway of release 3 ignores Idempotency-Key")
def test_repeat_through_a_gateway_of_release_3_keeps_its_counts(new_cluster):
    cluster, events = new_cluster, make_batch(50)
    start_previous_release(cluster, "--shards", 1)
    restart_processes(cluster, BINARY_PATH, *cluster.list_processes("coordinator"), *NODE_NAMES[1:])
    assert post_with_key(cluster.get_api("node-0"), events, "first") == (50, 0, None)
    counts = post_with_key(cluster.get_api("node-0"), events, "first")
    with expect_known_issue():
        assert counts in [(50, 0, None), (0, 50, 50)]


@pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))
@mark_known_issue("a node of release 3 starts no replica until its old parts are quarantined")
def test_recover_uses_the_only_copy_on_a_full_node_of_release_3(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, ["node-2"]) as cluster:
        start_previous_release(cluster, "--shards", 1)
        events, _ = save_merged_part(cluster)
        cluster.run_command("local", "stop", "node-0")
        disk_faults.copy_directory(cluster.get_data_directory("node-0"), tmp_path / "old")
        cluster.start_processes("node-0")
        cluster.wait_until_healthy()
        events += save_unjournaled_parts(cluster, tmp_path / "manifests")
        disk_faults.copy_directory(tmp_path / "old", cluster.get_data_directory("node-0"))
        fill_disk(cluster, "node-2")
        coordinator_names = list(cluster.list_processes("coordinator"))
        cluster.kill_processes(*coordinator_names)
        erase_etcd(cluster)
        cluster.start_processes(*coordinator_names, *NODE_NAMES)
        result = cluster.run_command("recover", "--timeout=15", expected_exit_code=None)
        free_disk(cluster, "node-2")
        if result.returncode != 0:
            cluster.run_command("recover")
        cluster.wait_until_healthy()
        assert cluster.get_api().count_events() == len(events)
        with expect_known_issue():
            assert result.returncode == 0, result.stderr
