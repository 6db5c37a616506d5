"""Open bugs in the values of fields and their matching. The README lists them."""

from harness.api import retry_request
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
