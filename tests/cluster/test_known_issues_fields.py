"""Open bugs in the values of fields and their matching. See README.md."""

from harness.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("a complete CSV file may also lack its last line end")
def test_csv_file_that_is_truncated_in_its_last_cell_stores_no_altered_event(new_cluster, tmp_path):
    new_cluster.bring_up("--shards", 1)
    path = tmp_path / "events.csv"
    path.write_text("shipment_id,event_time,city\na,1772716680000,Bonn\n"[:-3])
    new_cluster.run_command("ingest", path, expected_exit_code=None)
    with expect_known_issue():
        assert "Bo" not in [event["city"] for event in new_cluster.get_api().export_events()]
