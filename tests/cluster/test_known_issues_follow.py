"""Open bugs of `ingest --follow` that its model test has found. See README.md."""

import shutil

import pytest

from harness.events import encode_ndjson, make_batch, make_event, make_shipment_id, make_timeline
from harness.input_formats import encode_events
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import wait_until
from test_ingest_follow import Log, stop_command, wait_for_timeline

pytestmark = pytest.mark.soak


@mark_known_issue("the backup has all the text of the checkpoint, so it counts as the rotated file")
def test_deleted_log_with_an_earlier_backup_is_a_gap(api, tmp_path):
    log, events = Log(tmp_path, api.url), make_timeline(3)
    log.append_text(encode_ndjson(events[:1]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    shutil.copy(log.path, log.get_rotated_path("old"))
    log.append_text(encode_ndjson(events[1:2]))
    log.rotate_file("rename")
    log.get_rotated_path(1).unlink()
    log.append_text(encode_ndjson(events[2:]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[::2])
    with expect_known_issue():
        assert "gap:" in command.read_stderr()


@mark_known_issue("a gap marks only the open files, and the live file does not exist yet")
def test_rest_of_a_row_in_a_log_that_is_created_after_a_gap_is_not_stored(api, tmp_path):
    log, events = Log(tmp_path, api.url), make_batch(3)
    header, *rows = encode_events(events, "csv").splitlines(keepends=True)
    log.append_text(header + rows[0])
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    log.path.rename(tmp_path / "archive0")
    log.append_text(rows[1][:1])
    log.path.rename(tmp_path / "archive1")
    with log.follow_file() as command:
        wait_until(lambda: "may be a later rotation" in command.read_stderr(), "the gap")
        log.append_text(rows[1][1:] + rows[2])
        wait_for_timeline(api, command, events[2:])
    with expect_known_issue():
        assert api.get_timeline(events[1]["shipment_id"][1:])["events"] == []


@mark_known_issue("the copy does not inherit the gap, so its rejected first row is then accepted")
def test_row_that_is_rejected_after_a_gap_does_not_follow_its_ties(api, tmp_path):
    log, shipment_id = Log(tmp_path, api.url), make_shipment_id()
    events = [make_event(shipment_id, 0, status=str(index)) for index in range(4)]
    header, *rows = encode_events(events, "csv").splitlines(keepends=True)
    log.append_text(header + rows[0])
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        log.path.write_text("")
        wait_until(lambda: "gap:" in command.read_stderr(), "the gap")
        stop_command(command, expected_exit_code=1)
    checkpoint = log.checkpoint_path.read_bytes()
    log.append_text(rows[1] + rows[2])
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[::2])
    log.checkpoint_path.write_bytes(checkpoint)  # As after a kill before the next checkpoint.
    log.rotate_file("copytruncate")
    log.append_text(header + rows[3])
    with log.follow_file():
        wait_until(lambda: events[3] in api.get_timeline(shipment_id)["events"], "the last row")
    statuses = [event["status"] for event in api.get_timeline(shipment_id)["events"]]
    with expect_known_issue():
        assert statuses == sorted(statuses)
