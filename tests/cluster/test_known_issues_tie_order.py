"""Restores that give equal times a wrong order, or make a cursor repeat one."""

from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.operations import run_operation
from harness.snapshots import restore_snapshot, save_snapshot
from harness.tie_order import assert_order, write_around_rollback
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release


@mark_known_issue("both order versions are log indexes, which the rollback has reused")
def test_restore_orders_events_before_a_write_after_a_rollback_in_version_3(new_cluster, tmp_path):
    start_previous_release(new_cluster, "--shards", 1)
    save_snapshot(new_cluster, tmp_path)
    write_around_rollback(new_cluster, tmp_path)
    replace_binary(new_cluster)
    finalize_upgrade(new_cluster)
    run_operation(new_cluster, "restore", tmp_path / "backups")
    assert_order(new_cluster)


@mark_known_issue("a new tie and a lowered one cancel in the cursor's count")
def test_descending_cursor_repeats_no_event_beside_a_restore_and_a_new_tie(new_cluster, tmp_path):
    cluster, api = new_cluster, new_cluster.get_api
    cluster.bring_up("--shards", 1)
    lost, kept, new = (make_event("ties", status=status) for status in ("lost", "kept", "new"))
    save_snapshot(cluster, tmp_path)
    api().save_events([lost])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path, should_recover=False)
    api().save_events([make_event("ties", -1), kept, lost])
    parameters = {"order": "desc", "limit": 2, "consistency": "strong"}
    cursor = api().get_timeline("ties", **parameters)["next_cursor"]
    api().save_events([new])
    run_operation(cluster, "restore", tmp_path / "backups")
    response = api().get_response("/v1/shipments/ties/events", cursor=cursor, **parameters)
    assert response.status_code == 400 or lost not in response.parse_json()["events"]
