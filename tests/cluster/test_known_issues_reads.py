"""Known bugs of reads."""

import pytest

from harness.cluster import reserve_cluster
from harness.events import make_event
from harness.releases import get_release_binary


@pytest.mark.xfail(
    reason="a cursor from before cluster version 3 names no cluster",
    strict=False,
    raises=AssertionError,
)
def test_restored_cluster_refuses_or_continues_an_old_cursor(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1, "--binary", get_release_binary(2))
    api = new_cluster.get_api()
    events = [make_event("A", status=f"step-{index}") for index in range(4)]
    for event in events:
        api.save_events([event])
    cursor = api.get_timeline("A", limit=2)["next_cursor"]
    new_cluster.run_command("backup", tmp_path / "backups", "--wait")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        target.run_command("restore", tmp_path / "backups", "--wait")
        response = target.get_api().get_response("/v1/shipments/A/events", cursor=cursor)
        assert response.status_code == 400 or response.parse_json()["events"] == events[2:]
