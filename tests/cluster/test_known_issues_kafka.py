"""The known issues of `waybill ingest --kafka`."""

import contextlib
import json
import socket
import threading

import pytest

from harness.commands import start_waybill
from harness.events import make_batch
from harness.kafka import TOPIC, start_mock_kafka
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.soak

OTHER_TOPIC = TOPIC[:-1] + "_"
FETCH_AND_LIST_OFFSETS_KEYS = (1, 2)


def encode_string(text):
    return len(text).to_bytes(2, "big") + text.encode()


def forward_frames(source, destination, convert_frame):
    with contextlib.suppress(OSError), source, source.makefile("rb") as stream:
        while header := stream.read(4):
            destination.sendall(header + convert_frame(stream.read(int.from_bytes(header, "big"))))


@contextlib.contextmanager
def replace_log(broker_address):
    """Yield the address of a proxy through which TOPIC has the records of OTHER_TOPIC."""
    host, broker_port = broker_address.split(":")
    names = encode_string(TOPIC), encode_string(OTHER_TOPIC)

    def convert_request(frame):
        is_read = int.from_bytes(frame[:2], "big") in FETCH_AND_LIST_OFFSETS_KEYS
        return frame.replace(*names, 1) if is_read else frame

    def convert_response(frame):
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


@mark_known_issue("librdkafka 2.0 has no leader epochs, so an offset does not identify a record")
def test_records_that_replace_a_truncated_log_are_stored(api, tmp_path):
    old_events, new_events = make_batch(2), make_batch(3)

    def consume_records(address, record_count):
        flags = [address if flag == kafka.address else flag for flag in kafka.flags]
        with start_waybill(tmp_path / "ingest", "ingest", *flags, "--endpoint", api.url):
            wait_until(lambda: kafka.count_committed_records() == record_count, "the commit")

    with start_mock_kafka() as kafka, replace_log(kafka.address) as proxy_address:
        for topic, events in (TOPIC, old_events), (OTHER_TOPIC, new_events):
            for event in events:
                kafka.producer.produce(topic, json.dumps(event), partition=0)
        assert kafka.producer.flush(TIMEOUT_SECONDS) == 0
        consume_records(kafka.address, 2)
        consume_records(proxy_address, 3)
    with expect_known_issue():
        assert all(api.get_latest([event["shipment_id"] for event in new_events]).values())
