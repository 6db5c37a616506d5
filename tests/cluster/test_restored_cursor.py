"""A cursor, with and without its token, in a cluster that was restored from its own."""

from harness.cluster import reserve_cluster
from harness.events import make_event


def read_page(api, kind, order, **parameters):
    if kind == "timeline":
        return api.get_response("/v1/shipments/A/events", order=order, limit=2, **parameters)
    return api.run_query("/v1/query", {"order": order, "limit": 2, **parameters})


def test_restored_cluster_refuses_an_old_cursor(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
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
            # Before cluster version 3, a cursor was only the position.
            for text in (cursor, cursor.split("-")[0]):
                error = read_page(api, kind, order, cursor=text).parse_error(400)
                assert "start again without a cursor" in error["message"]
            page = read_page(api, kind, order, consistency="strong").parse_json()
            page = read_page(api, kind, order, cursor=page["next_cursor"]).parse_json()
            assert page["events"] == (events[2:] if order == "asc" else events[1::-1])
