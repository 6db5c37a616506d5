"""Known faults of backups and restores."""

import datetime
import time

from harness.backups import list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import run_waybill
from harness.disk_faults import flip_bit
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.operations import (
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.retention import get_current_time, get_cutoff, make_aged_events
from harness.upgrades import start_release_1_cluster, start_release_cluster
from harness.waiting import wait_until


@mark_known_issue("no upgraded process takes part in the backup")
def test_backup_by_release_1_nodes_does_not_reuse_a_damaged_part(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    start_release_1_cluster(cluster, "--shards", 1)
    save_bulk_events(cluster)
    run_operation(cluster, "backup", directory)
    for path in list_stored_parts(directory).values():
        flip_bit(path, path.stat().st_size // 2)
    run_operation(cluster, "backup", directory)
    run_waybill("backup", "verify", directory)


@mark_known_issue("no upgraded process takes part in the backup")
def test_backup_under_a_release_2_coordinator_has_expiring_events(new_cluster, tmp_path):
    cluster, node_names = new_cluster, ["node-0", "node-1", "node-2"]
    start_release_cluster(cluster, 2, "--shards", 1)
    cluster.run_command("retention", "set", "1min", "--yes")
    cluster.get_api().save_events(make_aged_events(200, datetime.timedelta(seconds=53), 10_000))
    expiry_time = get_current_time() - datetime.timedelta(seconds=53)
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "backup", tmp_path / "backups")
        wait_until(lambda: get_cutoff(cluster) > expiry_time, "the expiry of the events")
        cluster.kill_processes(*node_names)
        cluster.start_processes(*node_names)
    assert wait_for_operation(cluster, operation_id)["backup"]["events"] == 200


@mark_known_issue("a release 2 coordinator moves the cutoff by itself")
def test_retention_off_saves_events_under_a_release_2_coordinator(new_cluster, tmp_path):
    cluster = new_cluster
    start_release_cluster(cluster, 2, "--shards", 1)
    cluster.run_command("retention", "set", "30min", "--yes")
    events = make_aged_events(200, datetime.timedelta(seconds=1), 10_000)
    for half in (events[::2], events[1::2]):
        cluster.get_api().save_events(half)
    wait_until(lambda: all(part["level"] > 0 for part in cluster.list_parts(0)), "the merge")
    with limit_transfers(cluster):
        submit_operation(cluster, "backup", tmp_path / "backups")
        expiry_time = get_current_time() - datetime.timedelta(minutes=30)
        time.sleep(5)  # Over two steps of the cutoff.
        cluster.run_command("retention", "set", "off")
    assert get_cutoff(cluster) <= expiry_time


@mark_known_issue("release 2 does not look up the stored ties")
def test_restore_by_release_2_nodes_keeps_the_order_of_equal_times(new_cluster, tmp_path):
    statuses = ["picked_up", "delivered"]
    events = [make_event("ties", status=status) for status in statuses]
    with reserve_cluster(tmp_path / "source") as source:
        start_release_cluster(source, 2, "--shards", 1)
        for event in events:
            source.get_api().save_events([event])
        run_operation(source, "backup", tmp_path / "backups")
    start_release_cluster(new_cluster, 2, "--shards", 1)
    api = new_cluster.get_api()
    api.save_events(events[:1])
    run_operation(new_cluster, "restore", tmp_path / "backups")
    timeline = api.get_timeline("ties", consistency="strong")["events"]
    assert [event["status"] for event in timeline] == statuses
