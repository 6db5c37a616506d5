"""Known bugs of cursors."""

from harness.cluster import reserve_cluster
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.releases import get_release_binary


@mark_known_issue("a cursor of cluster version 1 names neither a cluster nor a commit")
def test_restored_cluster_refuses_or_continues_a_cursor_of_version_1(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1, "--binary", get_release_binary(1))
    api, path = new_cluster.get_api(), "/v1/shipments/A/events"
    events = [make_event("A", status=f"step-{index}") for index in range(40)]
    api.save_events(events[:20])
    new_cluster.run_command("backup", tmp_path / "backups", "--wait")
    api.save_events(events[20:])
    pages = [api.get_timeline("A", "strong", limit=limit) for limit in range(15, 25)]
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        target.run_command("restore", tmp_path / "backups", "--wait")
        api = target.get_api()
        api.save_events(events[20:])
        for page in pages:
            response = api.get_response(path, cursor=page["next_cursor"])
            if response.status_code == 200:
                both_pages = page["events"] + response.parse_json()["events"]
                statuses = sorted(event["status"] for event in both_pages)
                assert statuses == sorted(event["status"] for event in events)
