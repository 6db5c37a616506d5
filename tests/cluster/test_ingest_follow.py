"""`waybill ingest --follow` sends each whole line of a log, through rotations and restarts."""

import contextlib
import gzip
import json
import os
import random
import shutil
from pathlib import Path

import pytest

from harness.commands import BINARY_PATH, run_waybill, start_command
from harness.events import decode_ndjson, encode_ndjson, make_event, make_shipment_id, make_timeline
from harness.input_formats import encode_events
from harness.mock_server import format_response, serve_responses
from harness.releases import get_release_binary
from harness.waiting import wait_until


class Log:
    def __init__(self, directory, url, name="scans.log"):
        self.path = directory / name
        self.checkpoint_path = directory / "checkpoint"
        self.rejects_path = directory / "rejects"
        self.arguments = "ingest", "--follow", self.path, "--checkpoint", self.checkpoint_path
        self.url = url

    def append_text(self, text):
        with self.path.open("a") as file:
            file.write(text)

    def get_rotated_path(self, suffix):
        return self.path.with_name(f"{self.path.name}.{suffix}")

    def rotate_file(self, method, suffix=1):
        rotated_path = self.get_rotated_path(suffix)
        if method == "copytruncate":
            shutil.copy(self.path, rotated_path)
            os.truncate(self.path, 0)
            return
        self.path.rename(rotated_path)
        self.path.touch()
        if method == "compress":
            compressed_path = self.get_rotated_path(f"{suffix}.gz")
            compressed_path.write_bytes(gzip.compress(rotated_path.read_bytes()))
            shutil.copystat(rotated_path, compressed_path)
            rotated_path.unlink()

    @contextlib.contextmanager
    def follow_file(self, *flags, binary=BINARY_PATH):
        arguments = *self.arguments, "--json", "--endpoint", self.url, *flags
        with start_command(self.path.with_name("ingest"), [binary, *arguments]) as command:
            wait_until(self.checkpoint_path.exists, "the first checkpoint")
            yield command

    def read_rejects(self):
        return decode_ndjson(self.rejects_path.read_text())


@pytest.fixture
def log(api, tmp_path):
    return Log(tmp_path, api.url)


def wait_for_timeline(api, command, events):
    def has_events():
        assert command.is_running(), command.read_stderr()
        timeline = api.get_timeline(events[0]["shipment_id"], limit=10_000)["events"]
        return len(timeline) >= len(events) and timeline

    assert wait_until(has_events, "the events") == events


def stop_command(command, expected_exit_code=0):
    command.process.terminate()
    command.wait_for_exit(expected_exit_code)
    return json.loads(command.read_stdout())


def test_first_numbered_rotation_of_an_empty_file_is_read(api, log):
    events = make_timeline(3)
    log.append_text("")
    with log.follow_file() as command:
        stop_command(command)
    log.append_text(encode_ndjson(events))
    shutil.copy(log.path, log.path.with_name("scans.1.log"))
    os.truncate(log.path, 0)
    with log.follow_file() as command:
        wait_for_timeline(api, command, events)
        stop_command(command)


def test_numbered_log_of_another_writer_is_not_read(api, log):
    events, other_event = make_timeline(1), make_event(make_shipment_id())
    with log.follow_file() as command:
        log.path.with_name("scans.2.log").write_text(encode_ndjson([other_event]))
        log.append_text(encode_ndjson(events))
        wait_for_timeline(api, command, events)
        wait_until(lambda: "scans.2.log is not read" in command.read_stderr(), "the gap")
        stop_command(command, expected_exit_code=1)
    assert api.get_timeline(other_event["shipment_id"])["events"] == []


def test_numbered_file_that_is_written_and_deleted_during_a_stop_is_a_gap(api, log):
    events = make_timeline(4)
    log.append_text(encode_ndjson(events[:1]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    for number, event in zip((3, 2, 1), events[1:], strict=True):
        log.rotate_file("rename", number)
        log.append_text(encode_ndjson([event]))
    log.get_rotated_path(2).unlink()
    with log.follow_file() as command:
        wait_for_timeline(api, command, [events[0], *events[2:]])
        [gap] = stop_command(command, expected_exit_code=1)["gaps"]
    assert "no later file has the number 2" in str(gap)


def test_unterminated_line_of_a_closed_file_precedes_the_next_file(api, log):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, 0, status=str(index)) for index in range(3)]
    log.append_text(encode_ndjson(events[:2]).rstrip("\n"))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        log.rotate_file("rename")
        log.append_text(encode_ndjson(events[2:]))
        wait_for_timeline(api, command, events)


def test_unterminated_line_of_an_open_file_precedes_the_next_file(api, log):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, 0, status=str(index)) for index in range(3)]
    log.append_text(encode_ndjson(events[:2]).rstrip("\n"))
    with log.follow_file() as command, log.path.open("a"):
        wait_for_timeline(api, command, events[:1])
        log.rotate_file("rename")
        log.append_text(encode_ndjson(events[2:]))
        wait_for_timeline(api, command, events)


@pytest.mark.parametrize("format_name", ["ndjson", "csv"])
def test_restart_continues_after_the_last_whole_line(api, log, format_name):
    events = [event | {"city": "Bonn"} for event in make_timeline(4)]
    text = encode_events(events, format_name)
    offset = text.rindex("Bonn") + 2
    with log.follow_file() as command:
        log.append_text(text[:offset])
        wait_for_timeline(api, command, events[:3])
        assert stop_command(command)["inserted"] == 3
    log.append_text(text[offset:] + "invalid\n")
    with log.follow_file("--rejects", log.rejects_path) as command:
        wait_for_timeline(api, command, events)
        summary = stop_command(command)
    assert (summary["inserted"], summary["duplicates"]) == (1, 0)
    [entry] = log.read_rejects()
    assert (entry["line"], entry["record"]) == (text.count("\n") + 1, "invalid")


@pytest.mark.parametrize("method", ["rename", "copytruncate", "compress"])
def test_rotations_while_stopped_are_sent_in_order(api, log, method):
    shipment_id = make_shipment_id()
    events = [make_event(shipment_id, sequence=index) for index in range(5)]
    log.get_rotated_path(9).write_text(encode_ndjson([make_event(shipment_id, status="older")]))
    log.append_text(encode_ndjson(events[:1]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    for suffix, event in zip((3, 2, 1), events[1:4], strict=True):
        log.append_text(encode_ndjson([event]))
        log.rotate_file(method, suffix)
    log.append_text(encode_ndjson(events[4:]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events)
        assert stop_command(command)["duplicates"] == 0


@pytest.mark.parametrize("method", ["rename", "copytruncate"])
def test_partial_row_of_a_rotated_file_is_not_joined(api, log, method):
    events = make_timeline(3)
    header, *rows = encode_events(events, "csv").splitlines(keepends=True)
    log.append_text(header + rows[0] + "S1")
    with log.follow_file("--unsent-dir", log.path.parent) as command:
        wait_for_timeline(api, command, events[:1])
        log.rotate_file(method)
        log.append_text(header + rows[1])
        wait_for_timeline(api, command, events[:2])
        wait_until(lambda: "ends within this line" in command.read_stderr(), "the rejection")
        log.append_text(rows[2])
        wait_for_timeline(api, command, events)
        [saved_file] = stop_command(command)["unsent_files"]
    with open(saved_file["path"]) as file:
        assert file.read().endswith("\nS1\n")


def test_csv_without_a_new_header_keeps_its_columns_and_rejects_the_rest_of_a_row(api, log):
    events = make_timeline(4)
    header, *rows = encode_events(events, "csv").splitlines(keepends=True)
    log.append_text(header + rows[0] + rows[1][:5])
    with log.follow_file("--rejects", log.rejects_path) as command:
        wait_for_timeline(api, command, events[:1])
        log.rotate_file("copytruncate", 2)
        log.append_text(rows[1][5:] + rows[2])
        wait_for_timeline(api, command, [events[0], events[2]])
        wait_until(lambda: len(log.read_rejects()) == 2, "both parts of the row")
        stop_command(command)
    assert {entry["record"] for entry in log.read_rejects()} == {rows[1][:5], rows[1][5:].strip()}
    assert api.get_timeline(events[0]["shipment_id"][5:])["events"] == []


@pytest.mark.parametrize("rotation_method", [None, "rename", "compress"])
def test_malformed_csv_lines_cost_no_other_row(api, log, rotation_method):
    events = [event | {"city": "Bonn"} for event in make_timeline(8)]
    header, *rows = encode_events(events, "csv").splitlines(keepends=True)
    swapped_header, *swapped_rows = (
        ",".join(reversed(line.strip().split(","))) + "\r\n" for line in [header, *rows]
    )
    bad_lines = ['S1,"stray,a,b', 'S2,x",y', "S3,20" + header.strip(), 'S4,"unclosed']
    lines = [header, rows[0], bad_lines[0] + "\n", rows[1], "\n", bad_lines[1] + "\n", rows[2]]
    lines += [bad_lines[2] + "\n", rows[3], swapped_header, swapped_rows[4], swapped_rows[5]]
    if rotation_method:  # Only the end of the file shows that no quote follows.
        lines[-1:-1] = [bad_lines[3] + "\n"]
    log.append_text("".join(lines))
    result = run_waybill(*log.arguments, "--endpoint", api.url, expected_exit_code=1)
    assert f"{log.path}: line 3: " in result.stderr
    if rotation_method:
        log.rotate_file(rotation_method)
        log.append_text(swapped_header)
    log.append_text(swapped_rows[6])
    for event_count in 7, 8:
        with log.follow_file("--rejects", log.rejects_path) as command:
            wait_for_timeline(api, command, events[:event_count])
            stop_command(command)
        log.append_text(swapped_rows[7])
    assert [(entry["line"], entry["record"]) for entry in log.read_rejects()] == [
        (lines.index(line + "\n") + 1, line) for line in bad_lines if line + "\n" in lines
    ]


@pytest.mark.parametrize(
    ("header", "is_rotated"),
    [
        ("tracking_number,scan_time,city,scan_type", False),
        ("tracking_number,scan_time,city,scan_type", True),
        ("Sendung,Zeit,Ort,Code", True),
        ("2event_id,shipment_id,event_time,city", False),
    ],
)
def test_header_that_cannot_be_read_ends_the_previous_columns(api, log, header, is_rotated):
    first_id, second_id = make_shipment_id(), make_shipment_id()
    log.append_text(f"shipment_id,event_time,status,city\n{first_id},1772716680000,new,Bonn\n")
    with log.follow_file("--rejects", log.rejects_path) as command:
        wait_until(lambda: api.get_timeline(first_id)["events"], "the first row")
        if is_rotated:
            log.rotate_file("rename")
        log.append_text(f"{header}\n{second_id},1772716680000,Bonn,new\n")
        command.wait_for_exit(1)
    assert header in command.read_stderr()
    assert api.get_timeline(second_id)["events"] == []


@pytest.mark.parametrize(
    ("line", "is_rotated"),
    [
        ("delivered,status,shipment_id,event_time", False),
        ("address1,shipment_id,event_time", False),
        ("error,NULL,NULL", True),
    ],
)
def test_rows_after_a_line_that_resembles_an_unreadable_header_are_stored(
    api, log, line, is_rotated
):
    first_id, second_id = make_shipment_id(), make_shipment_id()
    log.append_text(f"status,shipment_id,event_time\nnew,{first_id},1772716680000\n")
    with log.follow_file("--rejects", log.rejects_path) as command:
        wait_until(lambda: api.get_timeline(first_id)["events"], "the first row")
        if is_rotated:
            log.rotate_file("rename")
        log.append_text(f"{line}\nnew,{second_id},1772716680000\n")
        wait_until(lambda: api.get_timeline(second_id)["events"], "the second row")
        stop_command(command)


def test_line_that_ends_in_a_backslash_needs_only_its_stated_meaning(api, log):
    events = [event | {"path": "C:\\"} for event in make_timeline(2)]
    header, *rows = (
        "\t".join(map(str, cells)) + "\n" for cells in [events[0], *map(dict.values, events)]
    )
    bad_line = 'S1\t"stray\\'
    log.append_text("".join([header, rows[0], bad_line + "\n", 'S2\tx"\ty\n', rows[1]]))
    result = run_waybill(*log.arguments, "--endpoint", api.url, expected_exit_code=1)
    assert "--no-backslash-escapes" in result.stderr
    with log.follow_file("--no-backslash-escapes", "--rejects", log.rejects_path) as command:
        wait_for_timeline(api, command, events)
        stop_command(command)
    assert log.read_rejects()[0]["record"] == bad_line


@pytest.mark.parametrize("is_truncated", [False, True])
def test_damaged_rotated_file_is_one_rejection(api, log, is_truncated):
    events = make_timeline(4)
    log.append_text(encode_ndjson(events[:1]))
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        stop_command(command)
    intact, damaged = (
        gzip.compress(encode_ndjson(part).encode()) for part in (events[:2], events[2:3])
    )
    log.get_rotated_path("1.gz").write_bytes(
        intact + damaged[:-8] + (b"" if is_truncated else b"x" * 8)
    )
    log.path.unlink()
    log.append_text(encode_ndjson(events[3:]))
    result = run_waybill(*log.arguments, "--endpoint", api.url, expected_exit_code=1)
    assert "no line from this one on" in result.stderr
    with log.follow_file("--rejects", log.rejects_path) as command:
        wait_for_timeline(api, command, [*events[:2], events[3]])
        assert stop_command(command, expected_exit_code=1)["gap_count"] == 1
    [entry] = log.read_rejects()
    assert (entry["file"], entry["line"]) == (str(log.get_rotated_path("1.gz")), 3)


def test_writer_that_keeps_a_renamed_file_open_loses_no_line(api, log):
    events = make_timeline(4)
    lines = encode_ndjson(events).encode().splitlines(keepends=True)
    with log.path.open("wb", buffering=0) as old_file, log.follow_file() as command:
        old_file.write(lines[0] + lines[2][:9])
        wait_for_timeline(api, command, events[:1])
        log.path.rename(log.path.with_name("archive"))
        log.path.write_bytes(lines[1])
        wait_for_timeline(api, command, events[:2])
        old_file.write(lines[2][9:] + lines[3][:9])
        wait_for_timeline(api, command, events[:3])
        old_file.write(lines[3][9:].strip())
        old_file.close()
        wait_for_timeline(api, command, events)
        assert stop_command(command)["rejected_count"] == 0


def test_truncation_under_a_writer_without_append_mode(api, log):
    events = make_timeline(2)
    with log.path.open("wb", buffering=0) as file, log.follow_file() as command:
        file.write(encode_ndjson(events[:1]).encode())
        wait_for_timeline(api, command, events[:1])
        os.truncate(log.path, 0)
        file.write(encode_ndjson(events[1:]).encode())
        wait_for_timeline(api, command, events)
        [gap] = stop_command(command, expected_exit_code=1)["gaps"]
    assert "has no rotated copy" in command.read_stderr() and "from line 2 on" in str(gap)


def test_rest_of_a_row_that_copytruncate_has_cut_is_not_stored(api, log):
    events = make_timeline(3)
    header, *rows = encode_events(events, "csv").splitlines(keepends=True)
    log.append_text(header + rows[0])
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[:1])
        log.rotate_file("copytruncate")
        log.append_text(rows[1][5:] + rows[2])
        wait_for_timeline(api, command, events[::2])
        assert stop_command(command)["rejected_count"] == 1
    assert api.get_timeline(events[0]["shipment_id"][5:])["events"] == []


def test_files_that_are_deleted_during_an_outage_are_sent(api, log):
    events = make_timeline(12)
    is_available = False
    request_bodies = []

    def handle_request(_target, body):
        request_bodies.append(body)
        if not is_available:
            return format_response('{"error": {"message": "no quorum"}}', 503)
        return format_response(json.dumps(api.post_body(body, "application/x-ndjson").parse_json()))

    def is_log_open():
        links = Path(f"/proc/{command.process.pid}/fd").iterdir()
        return str(log.path) in map(os.path.realpath, links)

    log.append_text(encode_ndjson(events[:6]))
    with serve_responses(handle_request) as log.url, log.follow_file("--batch-size=1") as command:
        wait_until(lambda: request_bodies, "the first request")
        for event in events[6:]:
            log.path.unlink()
            log.append_text(encode_ndjson([event]))
            wait_until(is_log_open, "a descriptor of the new file")
        is_available = True
        wait_for_timeline(api, command, events)
        stop_command(command)


def test_checkpoint_passes_between_releases(api, log):
    shipment_id = make_shipment_id()
    # Each file exceeds the 64 KiB by which release 4.0 identifies a compressed one.
    events = [make_event(shipment_id, sequence=index, note="x" * 70_000) for index in range(9)]
    history = encode_ndjson([make_event(shipment_id, note="y" * 70_000)]).encode()
    log.get_rotated_path("9.gz").write_bytes(gzip.compress(history))
    log.append_text(encode_ndjson(events[:1]))
    old_binary = get_release_binary(4)
    for index, binary in enumerate([old_binary, BINARY_PATH] * 2 + [BINARY_PATH]):
        with log.follow_file(binary=binary) as command:
            wait_for_timeline(api, command, events[: 2 * index + 1])
            summary = stop_command(command)
        # 4.0 sends a compressed file from its start, and does not record where that ends.
        assert summary["duplicates"] == 0 or index in (2, 3)
        log.append_text(encode_ndjson(events[2 * index + 1 : 2 * index + 2]))
        log.rotate_file("compress", 8 - index)
        log.append_text(encode_ndjson(events[2 * index + 2 : 2 * index + 3]))


def test_checkpoint_does_not_pass_an_unconfirmed_line(api, log):
    events = make_timeline(4)
    confirmed_bodies = []

    def handle_request(_target, body):
        if events[1]["event_time"].encode() in body:
            return format_response('{"error": {"message": "no quorum"}}', 503)
        confirmed_bodies.append(body)
        return format_response('{"inserted": 1, "duplicates": 0, "token": "t"}')

    log.append_text(encode_ndjson(events))
    with serve_responses(handle_request) as log.url, log.follow_file("--batch-size=1") as command:
        wait_until(lambda: len(confirmed_bodies) == 3, "the other batches")
        command.process.terminate()
        command.wait_for_exit(1)
    log.url = api.url
    with log.follow_file() as command:
        wait_for_timeline(api, command, events[1:])


@pytest.mark.parametrize("random_seed", [1, 2])
def test_random_rotations_and_kills_lose_no_line(api, log, random_seed):
    rng = random.Random(random_seed)
    events = [event | {"description": "x" * 500} for event in make_timeline(6000)]
    lines = encode_ndjson(events).splitlines(keepends=True)
    log.path.touch()
    with contextlib.ExitStack() as stack:
        command = stack.enter_context(log.follow_file())
        index = 0
        while index < len(lines):
            line_count = rng.choice([1, 20, 300])
            log.append_text("".join(lines[index : index + line_count]))
            index += line_count
            action = rng.choice(["rename", "copytruncate", "compress", "kill", "read", "read"])
            if action == "kill":
                stack.close()
                command = stack.enter_context(log.follow_file())
            elif action == "read":
                api.get_timeline(events[0]["shipment_id"], limit=10_000)
            else:
                log.rotate_file(action, index)
        wait_for_timeline(api, command, events)


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        (b"shipment_id,event_time,weight_kg\nS1,1772716680000,1.250\n", "--decimal-point"),
        (b'[{"shipment_id": "S1"},\n', "not a JSON array"),
        (gzip.compress(b"{}\n"), "uncompressed"),
    ],
    ids=["decimal_mark", "array", "gzip"],
)
def test_file_that_needs_an_end_is_refused(api, log, contents, message):
    log.path.write_bytes(contents)
    result = run_waybill(*log.arguments, "--endpoint", api.url, expected_exit_code=1)
    assert message in result.stderr


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        ("{", "is not a checkpoint"),
        ('{"version": 1, "file": "other", "inode": 1, "positions": []}', "checkpoint of other"),
    ],
)
def test_foreign_checkpoint_is_refused_and_kept(api, log, contents, message):
    log.checkpoint_path.write_text(contents)
    result = run_waybill(*log.arguments, "--endpoint", api.url, expected_exit_code=1)
    assert message in result.stderr and log.checkpoint_path.read_text() == contents
