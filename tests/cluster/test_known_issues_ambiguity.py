"""Histories that leave the same files as one with the opposite result. See README.md."""

import gzip
import shutil
import time

import pytest

from harness.cluster import reserve_cluster
from harness.erasure import erase_shipments
from harness.events import encode_ndjson, make_batch, make_event, make_shipment_id, make_timeline
from harness.input_formats import encode_events
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import run_operation
from harness.waiting import wait_until
from test_ingest_follow import Log, stop_command, wait_for_timeline

pytestmark = pytest.mark.soak


def store_cut_row(api, tmp_path, shipment_ids, cut_id):
    """Truncate a log of shipment_ids, and lose the first byte of the row of cut_id."""
    log, events = (
        Log(tmp_path, api.url),
        list(map(make_event, [*shipment_ids, cut_id, make_shipment_id()])),
    )
    header, *rows = encode_events(events, "csv").splitlines(keepends=True)
    log.append_text(header + "".join(rows[:-2]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[-3:-2])
        log.rotate_file("copytruncate")
        log.append_text(rows[-2][1:] + rows[-1])
        wait_for_timeline(api, command, events[-1:])


def test_cut_row_among_ids_of_several_sizes_is_not_stored(api, tmp_path):
    store_cut_row(api, tmp_path, ["45", "123"], "123")
    assert api.get_timeline("23")["events"] == []


@mark_known_issue("the rest of the id is as long as the longest earlier one")
def test_cut_row_of_the_longest_id_so_far_is_not_stored(api, tmp_path):
    store_cut_row(api, tmp_path, ["46", "124"], "1234")
    with expect_known_issue():
        assert api.get_timeline("234")["events"] == []


@mark_known_issue("the directory equals one in which the empty file was written and replaced")
def test_copy_of_a_directory_with_an_empty_log_is_no_gap(api, tmp_path):
    log, events = Log(tmp_path, api.url), make_timeline(2)
    log.append_text(encode_ndjson(events[:1]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        log.rotate_file("rename")
        time.sleep(3)  # The checkpoint gets the empty file.
        stop_command(command)
    shutil.copy2(log.path, tmp_path / "copy")
    (tmp_path / "copy").replace(log.path)
    log.append_text(encode_ndjson(events[1:]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events)
    with expect_known_issue():
        assert "gap" not in command.read_stderr()


@mark_known_issue("the directory equals one in which nothing was written")
def test_log_that_is_written_and_deleted_during_a_stop_is_a_gap(api, tmp_path):
    log, events = Log(tmp_path, api.url), make_timeline(3)
    log.append_text(encode_ndjson(events[:1]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    for event, date in zip(events[1:], (20260305, 20260306), strict=True):
        log.rotate_file("rename", date)
        log.append_text(encode_ndjson([event]))
    log.get_rotated_path(20260306).unlink()
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[::2])
    with expect_known_issue():
        assert "gap" in command.read_stderr()


@mark_known_issue("no rotated file is known to be the one that was empty at the stop")
@pytest.mark.parametrize(
    ("method", "deleted_name"),
    [("copytruncate", "2"), ("compress", "3.gz")],
    ids=["later", "known"],
)
def test_deleted_file_after_a_stop_with_an_empty_log_is_a_gap(api, tmp_path, method, deleted_name):
    log, events = Log(tmp_path, api.url), make_batch(4)
    log.append_text("")
    with log.follow_file() as command:
        stop_command(command)
    for number, event in zip((3, 2, 1), events[:3], strict=True):
        log.append_text(encode_ndjson([event]))
        log.rotate_file(method, number)
    log.get_rotated_path(deleted_name).unlink()
    log.append_text(encode_ndjson(events[3:]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[3:])
    with expect_known_issue():
        assert "gap:" in command.read_stderr()


@mark_known_issue("the later file's name does not resemble the known one's")
def test_later_rotation_with_an_unrelated_name_is_a_gap(api, tmp_path):
    log, events = Log(tmp_path, api.url), make_timeline(3)
    log.append_text(encode_ndjson(events[:1]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    for name, event in zip(("morning", "evening"), events[1:], strict=True):
        log.rotate_file("rename", name)
        log.append_text(encode_ndjson([event]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[::2])
    with expect_known_issue():
        assert "gap:" in command.read_stderr()


@mark_known_issue("the directory equals one in which scans.log.1 was written and deleted")
def test_first_rotation_with_the_number_two_is_no_gap(api, tmp_path):
    log, events = Log(tmp_path, api.url), make_timeline(2)
    log.append_text(encode_ndjson(events[:1]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    log.rotate_file("rename", 2)
    log.append_text(encode_ndjson(events[1:]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events)
    with expect_known_issue():
        assert "gap:" not in command.read_stderr()


@mark_known_issue("the deleted file had the start of the row, and has left no trace")
def test_rest_of_a_row_of_a_log_that_is_deleted_during_a_stop_is_not_stored(api, tmp_path):
    log, cut_id = Log(tmp_path, api.url), make_shipment_id()
    events = [make_event(make_shipment_id()), make_event(cut_id), make_event(make_shipment_id())]
    header, *rows = encode_events(events, "csv").splitlines(keepends=True)
    log.append_text(header + rows[0])
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    for text, date in (rows[1][:1], 20260305), (rows[1][1:] + rows[2], 20260306):
        log.rotate_file("rename", date)
        log.append_text(text)
    log.get_rotated_path(20260306).unlink()
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[2:])
    with expect_known_issue():
        assert api.get_timeline(cut_id[1:])["events"] == []


@mark_known_issue("a compressed file with such a name is what this log's rotations would leave")
def test_numbered_log_beside_a_compressed_one_is_not_read(api, tmp_path):
    log, events, [other_event] = Log(tmp_path, api.url), make_timeline(1), make_batch(1)
    (tmp_path / "scans.3.log.gz").write_bytes(gzip.compress(b"{}\n"))
    with log.follow_file() as command:
        (tmp_path / "scans.2.log").write_text(encode_ndjson([other_event]))
        log.append_text(encode_ndjson(events))
        wait_for_timeline(api, command, events)
    with expect_known_issue():
        assert api.get_timeline(other_event["shipment_id"])["events"] == []


@mark_known_issue("the line looks like an invalid row, or like a row that is joined to the header")
@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("Sendung,Zeit,Ort,Code", "{},1772716680000,Bonn,new"),
        ("delivstatus,shipment_id,event_time", "new,{},1772716680000"),
        ("dock,shipment_id,event_time,status,city", "a,{},1772716680000,new,Bonn"),
    ],
    ids=["unknown", "joined", "prepended"],
)
def test_row_after_an_ambiguous_header_keeps_its_status(api, tmp_path, header, row):
    log, shipment_id = Log(tmp_path, api.url), make_shipment_id()
    lines = "shipment_id,event_time,status,city", f"{make_shipment_id()},1772716680000,new,Bonn"
    log.append_text("\n".join([*lines, header, row.format(shipment_id), ""]))
    with log.follow_file("--rejects", log.rejects_path) as command:
        time.sleep(3)
        is_refused = not command.is_running()
    events = api.get_timeline(shipment_id)["events"]
    with expect_known_issue():
        assert is_refused or [event.get("status") for event in events] == ["new"]


@mark_known_issue("the first name looks like a cut row before the known name `City`")
def test_later_header_that_ends_its_first_name_with_a_known_one_is_read(api, tmp_path):
    log, shipment_id = Log(tmp_path, api.url), make_shipment_id()
    first_id = make_shipment_id()
    log.append_text(f"status,shipment_id,event_time\nnew,{first_id},1772716680000\n")
    with log.follow_file() as command:
        wait_until(lambda: api.get_timeline(first_id)["events"], "the first event")
        log.append_text(
            f"address1City,shipment_id,event_time,status\nBonn,{shipment_id},1772716680000,new\n"
        )
        time.sleep(3)
        is_running = command.is_running()
    with expect_known_issue():
        assert is_running
        assert len(api.get_timeline(shipment_id)["events"]) == 1


@mark_known_issue("until its source acts, a clone looks like the replacement of a lost cluster")
def test_erasure_of_a_clone_removes_no_event_from_a_restore(cluster, tmp_path):
    directory, events = tmp_path / "backups", make_batch(2)
    cluster.get_api().save_events(events)
    run_operation(cluster, "backup", directory)
    with reserve_cluster(tmp_path / "clone") as clone:
        clone.bring_up("--shards", 1)
        run_operation(clone, "restore", directory)
        erase_shipments(clone.get_api(), [events[0]["shipment_id"]])
        clone.run_command("backup", directory, "--wait", expected_exit_code=1)
    with reserve_cluster(tmp_path / "third") as third:
        third.bring_up("--shards", 1)
        run_operation(third, "restore", directory)
        with expect_known_issue():
            assert len(third.get_api().export_events()) == len(events)
