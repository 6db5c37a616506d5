"""A cursor without a token, in its own cluster and in one that was restored from it."""

from harness.cluster import reserve_cluster
from harness.events import make_event
from harness.releases import get_release_binary


def read_page(api, kind, order, **parameters):
    if kind == "timeline":
        return api.get_response("/v1/shipments/A/events", order=order, limit=2, **parameters)
    return api.run_query("/v1/query", {"order": order, "limit": 2, **parameters})


def test_restored_cluster_refuses_an_old_cursor(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1, "--binary", get_release_binary(2))
    api = new_cluster.get_api()
    events = [make_event("A", status=f"step-{index}") for index in range(4)]
    for event in events:
        api.save_events([event])
    cases = [(kind, order) for kind in ("timeline", "scan") for order in ("asc", "desc")]
    cursors = {
        case: read_page(api, *case, consistency="strong").parse_json()["next_cursor"]
        for case in cases
    }
    new_cluster.run_command("backup", tmp_path / "backups", "--wait")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        target.run_command("restore", tmp_path / "backups", "--wait")
        api = target.get_api()
        for (kind, order), cursor in cursors.items():
            error = read_page(api, kind, order, cursor=cursor).parse_error(400)
            assert "start again without a cursor" in error["message"]
            page = read_page(api, kind, order, consistency="strong").parse_json()
            position, _ = page["next_cursor"].split("-")
            page = read_page(api, kind, order, cursor=position).parse_json()
            assert page["events"] == (events[2:] if order == "asc" else events[1::-1])
