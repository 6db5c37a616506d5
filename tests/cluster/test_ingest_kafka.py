"""`waybill ingest --kafka`, against librdkafka's mock cluster."""

import base64
import json
import os
import time

import pytest

from harness.commands import run_waybill, start_waybill
from harness.events import assert_stored_once, decode_ndjson, make_batch, make_event, make_timeline
from harness.kafka import TOPIC, start_mock_kafka
from harness.mock_server import format_response, serve_responses
from harness.waiting import wait_until


@pytest.fixture
def kafka():
    with start_mock_kafka() as kafka:
        yield kafka


def encode_records(events):
    return [json.dumps(event).encode() for event in events]


def wait_for_commit(kafka, record_count):
    wait_until(lambda: kafka.count_committed_records() == record_count, "the commit")


def test_bad_records_go_to_the_rejects_file_and_block_no_partition(api, kafka, tmp_path):
    events, rejects_path = make_timeline(8), tmp_path / "rejects"
    bad_records = [b"\xff\0", b'{"a":\n1', b"[1]", b'{"shipment_id":"S"}', b'{"a":"\n"}', b"{"]
    good_records = [
        json.dumps(events[0], indent=2).encode(),
        json.dumps(events[1:3]).encode(),
        b"\n".join(encode_records(events[3:5])) + b"\n",
        None,
        b" ".join(encode_records(events[5:7])),
        *encode_records(events[7:]),
    ]
    kafka.produce_records(bad_records + good_records, partition=2)
    arguments = "ingest", *kafka.flags, "--rejects", rejects_path, "--endpoint", api.url
    with start_waybill(tmp_path / "ingest", *arguments, "--json") as command:
        wait_for_commit(kafka, len(bad_records + good_records))
        command.process.terminate()
        command.wait_for_exit()
    assert api.get_timeline(events[0]["shipment_id"])["events"] == events
    assert json.loads(command.read_stdout())["rejected_count"] == len(bad_records)
    rejects = sorted(decode_ndjson(rejects_path.read_text()), key=lambda entry: entry["offset"])
    assert [(entry["topic"], entry["partition"], entry["offset"]) for entry in rejects] == [
        (TOPIC, 2, offset) for offset in range(len(bad_records))
    ]
    assert base64.b64decode(rejects[0]["record_base64"]) == bad_records[0]
    assert [entry["record"].encode() for entry in rejects[1:4]] == bad_records[1:4]
    assert rejects[3]["field"] == "event_time" and "offset 3" in rejects[3]["message"]


def test_offset_does_not_pass_an_unconfirmed_record(kafka, tmp_path):
    events = make_batch(4)
    confirmed_bodies = []

    def handle_request(_target, body):
        if events[1]["shipment_id"].encode() in body:
            return format_response('{"error": {"message": "no quorum"}}', 503)
        confirmed_bodies.append(body)
        return format_response('{"inserted": 1, "duplicates": 0, "token": "t"}')

    kafka.produce_records(encode_records(events), partition=0)
    with serve_responses(handle_request) as url:
        arguments = "ingest", *kafka.flags, "--batch-size=1", "--endpoint", url
        with start_waybill(tmp_path / "ingest", *arguments) as command:
            wait_until(lambda: len(confirmed_bodies) == 3, "the other batches")
            command.process.terminate()
            command.wait_for_exit(1)
    assert kafka.count_committed_records() == 1


def test_invalid_record_stops_a_consumer_without_a_rejects_file(api, kafka):
    kafka.produce_records([*encode_records(make_batch(1)), b"{}"], partition=1)
    flags = *kafka.flags, "--batch-size=1", "--endpoint", api.url
    result = run_waybill("ingest", *flags, expected_exit_code=1)
    assert f"{TOPIC}: partition 1, offset 1: " in result.stderr
    assert kafka.count_committed_records() == 1


def test_dry_run_prints_the_events_and_commits_nothing(kafka, tmp_path):
    events = make_timeline(2)
    kafka.produce_records(encode_records(events), partition=0)
    for _ in range(2):
        with start_waybill(tmp_path / "ingest", "ingest", *kafka.flags, "--dry-run") as command:
            wait_until(lambda command=command: command.read_stdout().count("\n") == 2, "the events")
            command.process.terminate()
            command.wait_for_exit()
        assert decode_ndjson(command.read_stdout()) == events
    assert kafka.count_committed_records() == 0


def test_records_that_kafka_has_deleted_are_a_gap(api, kafka, tmp_path):
    def consume_records(record_count, expected_exit_code):
        arguments = "ingest", *kafka.flags, "--endpoint", api.url, "--json"
        with start_waybill(tmp_path / "ingest", *arguments) as command:
            wait_for_commit(kafka, record_count)
            command.process.terminate()
            command.wait_for_exit(expected_exit_code)
        return json.loads(command.read_stdout())

    def overflow_partition(partition):
        for _ in range(16):
            [event] = make_batch(1, description=os.urandom(450_000).hex())
            kafka.produce_records(encode_records([event]), partition)

    overflow_partition(1)  # A new group has missed nothing.
    kafka.produce_records(encode_records(make_batch(2)), partition=0)
    assert "gaps" not in consume_records(18, 0)
    overflow_partition(0)
    result = consume_records(34, 1)
    last_offset = 17 - result["inserted"]
    assert result["gaps"] == [
        f"{TOPIC}: partition 0: Kafka has deleted the offsets 2 to {last_offset} unread"
    ]


@pytest.mark.parametrize("has_flag", [True, False])
def test_deleted_file_of_rejected_records_is_created_again(api, kafka, tmp_path, has_flag):
    directory = tmp_path / "rejects"
    directory.mkdir()
    flags = ["--rejects", directory / "file"] if has_flag else ["--on-invalid=report"]
    arguments = "ingest", *kafka.flags, *flags, "--unsent-dir", directory, "--endpoint", api.url
    with start_waybill(tmp_path / "ingest", *arguments):
        for count in 1, 2:
            kafka.produce_records([f"record-{count}".encode()], partition=0)
            wait_for_commit(kafka, count)
            [path] = directory.iterdir()
            assert f"record-{count}" in path.read_text()
            path.unlink()


def test_record_may_have_more_invalid_events_than_a_request(api, kafka, tmp_path):
    kafka.produce_records([json.dumps([{}] * 10_500).encode()], partition=0)
    arguments = "ingest", *kafka.flags, "--rejects", tmp_path / "rejects", "--endpoint", api.url
    with start_waybill(tmp_path / "ingest", *arguments) as command:
        wait_until(lambda: kafka.count_committed_records() or not command.is_running(), "its end")
    assert (tmp_path / "rejects").read_text().count("\n") == 10_500


def test_signal_ends_the_command_while_its_broker_hangs(api, kafka, tmp_path):
    kafka.produce_records(encode_records(make_batch(1)))
    with start_waybill(
        tmp_path / "ingest", "ingest", *kafka.flags, "--endpoint", api.url
    ) as command:
        wait_for_commit(kafka, 1)
        kafka.delay_responses(600_000)
        command.process.terminate()
        try:
            assert command.process.wait(30) == 0
        finally:
            kafka.delay_responses(0)
    assert "Saved 1 event" in command.read_stdout()


def test_failed_fetch_of_the_offsets_is_repeated(api, kafka, tmp_path):
    offset_fetch_api_key, not_coordinator_error = 9, 16
    kafka.produce_records(encode_records(make_batch(4)))
    kafka.fail_next_request(offset_fetch_api_key, not_coordinator_error)
    with start_waybill(tmp_path / "ingest", "ingest", *kafka.flags, "--dry-run") as command:
        wait_until(lambda: command.read_stdout().count("\n") == 4, "the events")
    assert "Not coordinator" in command.read_stderr()


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("enable.auto.offset.store=true", "cannot be changed"),
        ("sesion.timeout.ms=1", "No such configuration property"),
        ("secret", "not KEY=VALUE"),
    ],
)
def test_wrong_option_is_refused(kafka, tmp_path, option, message):
    (tmp_path / "options").write_text(f"# A comment\n{option}\n")
    for flags in ("--kafka-option", option), ("--kafka-option-file", tmp_path / "options"):
        result = run_waybill("ingest", *kafka.flags, *flags, "--dry-run", expected_exit_code=1)
        assert message in result.stderr and "secret" not in result.stderr


@pytest.mark.soak
def test_group_stores_each_record_once_through_a_kill_and_a_loss_of_quorum(
    cluster, kafka, tmp_path
):
    record_count, outage_seconds = 1_000_000, 60
    events = [make_event(f"S{index // 5}", index % 5) for index in range(record_count)]
    records = encode_records(events)
    arguments = (
        "ingest",
        *kafka.flags,
        "--rejects",
        tmp_path / "rejects",
        "--dir",
        cluster.directory,
    )
    with (
        start_waybill(tmp_path / "first", *arguments) as first,
        start_waybill(tmp_path / "second", *arguments) as second,
    ):
        kafka.produce_records([*records[: record_count // 2], b"not JSON"])
        wait_until(lambda: all("saved" in each.read_stderr() for each in (first, second)), "both")
        cluster.kill_processes("node-0", "node-1")
        kafka.produce_records(records[record_count // 2 :])
        wait_until(lambda: "retrying" in first.read_stderr(), "a retry")
        first.process.kill()
        time.sleep(outage_seconds)
        assert kafka.count_committed_records() <= record_count // 2 + 1
        cluster.start_processes("node-0", "node-1")
        wait_for_commit(kafka, record_count + 1)
        second.process.terminate()
        second.wait_for_exit()
    exported = cluster.run_command("export", "--consistency=strong").stdout
    assert_stored_once(decode_ndjson(exported), events)
    rejects = decode_ndjson((tmp_path / "rejects").read_text())
    assert {entry["record"] for entry in rejects} == {"not JSON"}
