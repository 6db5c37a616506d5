"""`waybill ingest --kafka`, when Kafka replaces the end of a log."""

import contextlib
import json
import socket
import threading
import time

import confluent_kafka
import pytest

from harness.commands import start_waybill
from harness.events import make_batch
from harness.kafka import TOPIC, start_mock_kafka
from harness.mock_server import format_response, serve_responses
from harness.waiting import TIMEOUT_SECONDS, wait_until

OTHER_TOPIC = TOPIC[:-1] + "_"
FETCH_AND_LIST_OFFSETS_KEYS = (1, 2)


def encode_string(text):
    return len(text).to_bytes(2, "big") + text.encode()


def forward_frames(source, destination, convert_frame):
    with contextlib.suppress(OSError), source, source.makefile("rb") as stream:
        while header := stream.read(4):
            destination.sendall(header + convert_frame(stream.read(int.from_bytes(header, "big"))))


@contextlib.contextmanager
def replace_log(broker_address, is_replaced, fetch_delay_seconds=0):
    """Yield the address of a proxy that serves OTHER_TOPIC as TOPIC once is_replaced is set."""
    host, broker_port = broker_address.split(":")
    names = encode_string(TOPIC), encode_string(OTHER_TOPIC)

    def convert_request(frame):
        is_read = int.from_bytes(frame[:2], "big") in FETCH_AND_LIST_OFFSETS_KEYS
        return frame.replace(*names, 1) if is_read and is_replaced.is_set() else frame

    def convert_response(frame):
        if b"shipment_id" in frame:
            time.sleep(fetch_delay_seconds)
        addresses = (host.encode() + int(each).to_bytes(4, "big") for each in (broker_port, port))
        return frame.replace(*addresses).replace(*reversed(names), 1)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                broker = socket.create_connection((host, int(broker_port)))
                for ends in (client, broker, convert_request), (broker, client, convert_response):
                    threading.Thread(target=forward_frames, args=ends, daemon=True).start()

    with socket.create_server((host, 0)) as listener:
        port = listener.getsockname()[1]
        threading.Thread(target=accept_connections, daemon=True).start()
        yield f"{host}:{port}"


@pytest.fixture
def kafka():
    with start_mock_kafka() as kafka:
        yield kafka


@pytest.fixture
def is_replaced():
    return threading.Event()


@pytest.fixture
def flags(kafka, is_replaced):
    with replace_log(kafka.address, is_replaced) as address:
        yield [address if flag == kafka.address else flag for flag in kafka.flags]


def produce_events(kafka, topic, events):
    for event in events:
        kafka.producer.produce(topic, json.dumps(event), partition=0, timestamp=1)
    assert kafka.producer.flush(TIMEOUT_SECONDS) == 0


def wait_for_commit(kafka, record_count):
    wait_until(lambda: kafka.count_committed_records() == record_count, "the commit")


@pytest.mark.parametrize(
    ("is_restarted", "new_count"), [(True, 3), (False, 3), (False, 1)], ids=str
)
def test_records_that_replace_a_truncated_log_are_stored(
    api, kafka, flags, is_replaced, tmp_path, is_restarted, new_count
):
    old_events, new_events = make_batch(3), make_batch(new_count)
    produce_events(kafka, TOPIC, old_events)
    produce_events(kafka, OTHER_TOPIC, old_events[:1] + new_events)
    arguments = tmp_path / "ingest", "ingest", *flags, "--endpoint", api.url
    with contextlib.ExitStack() as commands:
        command = commands.enter_context(start_waybill(*arguments))
        wait_for_commit(kafka, 3)
        if is_restarted:
            command.process.terminate()
            command.wait_for_exit()
        is_replaced.set()
        if is_restarted:
            command = commands.enter_context(start_waybill(*arguments))
        wait_for_commit(kafka, 1 + new_count)
        assert all(api.get_latest([event["shipment_id"] for event in new_events]).values())
    assert "reading it again from offset 0" in command.read_stderr()


def test_truncation_after_the_committed_offset_skips_no_record(kafka, flags, is_replaced, tmp_path):
    """The records at the committed offset and at the consumer's last offset are both in the log."""
    old_events, new_events = make_batch(3), make_batch(3)
    is_refused, stored_bodies = threading.Event(), []

    def handle_request(_target, body):
        if old_events[2]["shipment_id"].encode() in body and not is_replaced.is_set():
            is_refused.set()
            return format_response('{"error": {"message": "no quorum"}}', 503)
        stored_bodies.append(body)
        return format_response('{"inserted": 1, "duplicates": 0, "token": "t"}')

    produce_events(kafka, TOPIC, old_events[:1])
    produce_events(kafka, OTHER_TOPIC, old_events[:2] + new_events)
    with serve_responses(handle_request) as url:
        arguments = "ingest", *flags, "--batch-size=1", "--endpoint", url
        with start_waybill(tmp_path / "ingest", *arguments) as command:
            wait_for_commit(kafka, 1)
            produce_events(kafka, TOPIC, old_events[1:])
            assert is_refused.wait(TIMEOUT_SECONDS)
            is_replaced.set()
            wait_for_commit(kafka, 5)
    assert all(event["shipment_id"].encode() in b"".join(stored_bodies) for event in new_events)
    assert "reading it again from offset 2" in command.read_stderr()


def test_offset_is_committed_if_each_fetch_is_slow(api, kafka, is_replaced, tmp_path):
    # The proxy finds the record only if it is not compressed.
    producer = confluent_kafka.Producer({"bootstrap.servers": kafka.address})
    producer.produce(TOPIC, json.dumps(make_batch(1)[0]), partition=0)
    assert producer.flush(TIMEOUT_SECONDS) == 0
    with replace_log(kafka.address, is_replaced, fetch_delay_seconds=3.5) as address:
        flags = [address if flag == kafka.address else flag for flag in kafka.flags]
        with start_waybill(tmp_path / "ingest", "ingest", *flags, "--endpoint", api.url):
            wait_for_commit(kafka, 1)
