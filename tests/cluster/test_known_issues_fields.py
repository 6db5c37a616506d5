"""Open bugs in the values of fields and their matching. The README lists them."""

import shutil

from harness.api import retry_request
from harness.cluster import reserve_cluster
from harness.commands import BINARY_PATH
from harness.events import make_event
from harness.known_issues import mark_known_issue
from harness.upgrades import restart_processes, start_release_1_cluster


def send_query(api, **members):
    return retry_request(lambda: api.run_query("/v1/query", members, consistency="strong"))


@mark_known_issue("the check for skipped numbers groups the strings, and groups are limited")
def test_number_is_found_among_many_strings_beside_a_release_1_node(new_cluster):
    start_release_1_cluster(new_cluster, "--shards", 1)
    restart_processes(new_cluster, BINARY_PATH, "node-0")
    api = new_cluster.get_api("node-0")
    for first_id in range(0, 110_000, 10_000):
        order_ids = map(str, range(first_id, first_id + 10_000))
        api.save_events([make_event(order_id) | {"order": order_id} for order_id in order_ids])
    response = send_query(api, where={"order": [9, "9"]}, aggregates=["count"])
    assert response.parse_json()["rows"] == [{"count": 1}]


@mark_known_issue("a complete CSV file may also lack its last line end")
def test_csv_file_that_is_truncated_in_its_last_cell_stores_no_altered_event(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    path = tmp_path / "events.csv"
    path.write_text("shipment_id,event_time,city\na,1772716680000,Bonn\n"[:-3])
    new_cluster.run_command("ingest", path, expected_exit_code=None)
    assert "Bo" not in [event["city"] for event in new_cluster.get_api().export_events()]


@mark_known_issue("a row does not show that its time was a local one")
def test_restore_after_a_resend_with_other_tzdata_stores_a_local_time_once(new_cluster, tmp_path):
    events = [make_event("a") | {"event_time": "2026-07-15T00:30:00"}]
    zone_path = tmp_path / "zoneinfo/Europe/Berlin"
    zone_path.parent.mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Africa/Lagos", zone_path)
    new_cluster.bring_up("--shards", 1)
    new_cluster.get_api().save_events(events, timezone="Europe/Berlin")
    new_cluster.run_command("backup", tmp_path / "backups", "--wait")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1, environment={"TZDIR": str(tmp_path / "zoneinfo")})
        target.get_api().save_events(events, timezone="Europe/Berlin")
        target.run_command("restore", tmp_path / "backups", "--wait", expected_exit_code=None)
        assert target.get_api().count_events() == 1
