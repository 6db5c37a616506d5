"""The offsets that `waybill ingest --kafka` commits beside transactions and a deleted topic."""

import contextlib
import json

import pytest

from harness.commands import start_waybill
from harness.events import make_batch
from harness.kafka_broker import run_kafka_broker
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import wait_until


@pytest.fixture
def broker():
    with run_kafka_broker() as broker:
        yield broker


@pytest.fixture
def run_ingest(api, broker, tmp_path):
    @contextlib.contextmanager
    def run_command(*flags, expected_exit_code=0):
        arguments = "ingest", *broker.flags, *flags, "--endpoint", api.url
        with start_waybill(tmp_path / "ingest", *arguments) as command:
            yield command
            command.process.terminate()
            command.wait_for_exit(expected_exit_code)

    return run_command


def encode_records(events):
    return [json.dumps(event).encode() for event in events]


def wait_for_commit(broker, offset):
    wait_until(lambda: broker.committed_offset == offset, f"the commit of offset {offset}")


def assert_stored(api, events):
    assert all(api.get_latest([event["shipment_id"] for event in events]).values())


@pytest.mark.parametrize("offset_reset", ["earliest", "latest"])
def test_recreated_topic_is_read_from_its_start(api, broker, run_ingest, offset_reset):
    new_events = make_batch(6)
    broker.append_records(encode_records(make_batch(2)))
    broker.committed_offset = 0
    with run_ingest(f"--kafka-option=auto.offset.reset={offset_reset}"):
        # The command keeps the digests of the records until it has seen their commit.
        wait_until(lambda: broker.fetched_offset == 2, "a read of the commit")
        with broker.lock:
            broker.recreate_topic()
            broker.append_records(encode_records(new_events))
        wait_for_commit(broker, 6)
    assert_stored(api, new_events)


def test_deleted_transaction_markers_are_no_gap(api, broker, run_ingest):
    events = make_batch(4)
    broker.append_transaction(encode_records(events[:2]))
    broker.append_transaction(encode_records(make_batch(2)), is_committed=False)
    with run_ingest():
        wait_for_commit(broker, 6)
    broker.first_offset = 6
    broker.append_transaction(encode_records(events[2:]))
    with run_ingest() as command:
        wait_for_commit(broker, 9)
    assert "gap" not in command.read_stderr()
    assert_stored(api, events)


def test_deleted_records_of_a_partition_that_was_empty_are_a_gap(api, broker, run_ingest):
    events = make_batch(3)
    with run_ingest():
        wait_until(lambda: broker.fetched_offset == -1, "the assignment")
    broker.append_records(encode_records(events))
    broker.first_offset = 2
    with run_ingest(expected_exit_code=1) as command:
        wait_for_commit(broker, 3)
    assert "deleted the offsets 0 to 1 unread" in command.read_stderr()
    assert_stored(api, events[2:])


@pytest.mark.soak
@mark_known_issue("only a partition that has never had a record gets a commit without one")
def test_deleted_records_of_a_partition_that_was_emptied_are_a_gap(broker, run_ingest):
    broker.append_records(encode_records(make_batch(1)))
    broker.first_offset = 1
    with run_ingest():
        wait_until(lambda: broker.fetched_offset == -1, "the assignment")
    broker.append_records(encode_records(make_batch(2)))
    broker.first_offset = 2
    with run_ingest() as command:
        wait_for_commit(broker, 3)
    with expect_known_issue():
        assert "gap:" in command.read_stderr()


def test_record_that_replaces_a_committed_marker_is_stored(api, broker, run_ingest):
    new_events = make_batch(3)
    broker.append_transaction(encode_records(make_batch(2)))
    with run_ingest():
        wait_for_commit(broker, 3)
    del broker.batches[2:]
    broker.append_records(encode_records(new_events))
    with run_ingest():
        wait_for_commit(broker, 5)
    assert_stored(api, new_events)
    # Without its digest, the offset of the rewind would hide a second truncation.
    assert 2 in dict(broker.commits)
    assert all(metadata for _, metadata in broker.commits)


@pytest.mark.soak
def test_aborted_transaction_in_an_emptied_partition_is_committed(broker, run_ingest):
    broker.append_transaction(encode_records(make_batch(2)))
    with run_ingest():
        wait_for_commit(broker, 3)
        broker.first_offset = 3
        broker.append_transaction(encode_records(make_batch(1)), is_committed=False)
        # The idle partitions are checked every 30 s.
        wait_until(lambda: broker.committed_offset == 5, "the commit of offset 5")
    broker.first_offset = 5
    broker.append_transaction(encode_records(make_batch(1)))
    with run_ingest() as command:
        wait_for_commit(broker, 7)
    assert "gap" not in command.read_stderr()
