"""A Kafka broker with one partition and one group member, on a loopback port.

Unlike librdkafka's mock cluster, it has transaction markers, retention and the deletion of a topic.
"""

import contextlib
import io
import socket
import struct
import threading
import time

from harness.kafka import GROUP, TOPIC

PRODUCE, FETCH, LIST_OFFSETS, METADATA = range(4)
OFFSET_COMMIT, OFFSET_FETCH, FIND_COORDINATOR, JOIN_GROUP = range(8, 12)
HEARTBEAT, LEAVE_GROUP, SYNC_GROUP, API_VERSIONS = 12, 13, 14, 18
# The client reads record batches only from a broker that offers version 3 of PRODUCE.
MAX_VERSIONS = {
    PRODUCE: 3,
    FETCH: 5,
    LIST_OFFSETS: 2,
    METADATA: 1,
    OFFSET_COMMIT: 2,
    OFFSET_FETCH: 1,
}
MAX_VERSIONS |= dict.fromkeys([*range(FIND_COORDINATOR, SYNC_GROUP + 1), API_VERSIONS], 0)
OFFSET_OUT_OF_RANGE, UNSUPPORTED_VERSION = 1, 35
EARLIEST_TIMESTAMP = -2
TRANSACTIONAL_FLAG, CONTROL_FLAG = 0x10, 0x20
PRODUCER_ID = 7


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def pack_numbers(layout, *values):
    return struct.pack(">" + layout, *values)


def pack_string(data):
    return pack_numbers("h", len(data)) + data


def pack_bytes(data):
    return pack_numbers("i", len(data)) + data


def pack_array(items):
    return pack_numbers("i", len(items)) + b"".join(items)


def pack_varint_bytes(data):
    number, prefix = len(data) << 1, b""
    while number > 127:
        prefix += bytes([number & 127 | 128])
        number >>= 7
    return prefix + bytes([number]) + data


def pack_partition(body):
    return pack_array([pack_string(TOPIC.encode()) + pack_array([pack_numbers("i", 0) + body])])


def pack_record_batch(offset, key, value, attributes):
    """It has one record, with the timestamp 1."""
    record = pack_varint_bytes(bytes(3) + pack_varint_bytes(key) + pack_varint_bytes(value) + b"\0")
    producer_id = PRODUCER_ID if attributes else -1
    body = pack_numbers("hiqqqhii", attributes, 0, 1, 1, producer_id, 0, 0, 1) + record
    header = pack_numbers("ibI", 0, 2, compute_crc32c(body))
    return pack_numbers("q", offset) + pack_bytes(header + body)


class RequestReader(io.BytesIO):
    def read_number(self, layout):
        return struct.unpack(">" + layout, self.read(struct.calcsize(layout)))[0]

    def read_string(self):
        return self.read(max(self.read_number("h"), 0))

    def skip_fields(self, layout):
        """layout has the characters of struct, and s for a string."""
        for field in layout:
            _ = self.read_string() if field == "s" else self.read_number(field)


class KafkaBroker:
    def __init__(self, port):
        self.address = pack_numbers("i", 1) + pack_string(b"127.0.0.1") + pack_numbers("i", port)
        self.flags = "--kafka", f"127.0.0.1:{port}", "--topic", TOPIC, "--group", GROUP
        self.lock = threading.RLock()
        self.generation = 0
        self.fetched_offset = None  # The last committed offset that a client has asked for.
        self.commits = []  # Each offset and its metadata.
        self.recreate_topic()

    def recreate_topic(self):
        self.batches, self.aborted_ranges, self.first_offset = [], [], 0
        self.committed_offset, self.commit_metadata = -1, b""

    def append_records(self, values, key=b"", attributes=0):
        with self.lock:
            for value in values:
                self.batches.append(pack_record_batch(len(self.batches), key, value, attributes))

    def append_transaction(self, values, is_committed=True):
        with self.lock:
            if not is_committed:
                self.aborted_ranges.append((len(self.batches), len(self.batches) + len(values)))
            self.append_records(values, attributes=TRANSACTIONAL_FLAG)
            marker_key = pack_numbers("hh", 0, is_committed)
            self.append_records([bytes(6)], marker_key, TRANSACTIONAL_FLAG | CONTROL_FLAG)

    def serve_connection(self, connection):
        with contextlib.suppress(OSError), connection, connection.makefile("rb") as stream:
            while header := stream.read(4):
                request = RequestReader(stream.read(int.from_bytes(header, "big")))
                api_key, version, correlation_id = map(request.read_number, "hhi")
                request.skip_fields("s")
                body = self.answer_request(api_key, version, request)
                connection.sendall(pack_bytes(pack_numbers("i", correlation_id) + body))

    def answer_request(self, api_key, version, request):
        no_error = pack_numbers("h", 0)
        if api_key == API_VERSIONS:
            ranges = [pack_numbers("hhh", key, 0, last) for key, last in MAX_VERSIONS.items()]
            return pack_numbers("h", UNSUPPORTED_VERSION if version else 0) + pack_array(ranges)
        if api_key == METADATA:
            partition = pack_numbers("hii", 0, 0, 1) + 2 * pack_array([pack_numbers("i", 1)])
            topic = no_error + pack_string(TOPIC.encode()) + b"\0" + pack_array([partition])
            brokers = pack_array([self.address + pack_numbers("h", -1)])
            return brokers + pack_numbers("i", 1) + pack_array([topic])
        if api_key == FETCH:
            return self.fetch_records(request)
        if api_key == LIST_OFFSETS:
            request.skip_fields("ibisii")
            is_earliest = request.read_number("q") == EARLIEST_TIMESTAMP
            offset = self.first_offset if is_earliest else len(self.batches)
            return pack_numbers("i", 0) + pack_partition(pack_numbers("hqq", 0, -1, offset))
        if api_key == OFFSET_FETCH:
            with self.lock:
                self.fetched_offset = self.committed_offset
                commit = pack_numbers("q", self.committed_offset) + pack_string(
                    self.commit_metadata
                )
            return pack_partition(commit + no_error)
        if api_key == OFFSET_COMMIT:
            request.skip_fields("sisqisii")
            with self.lock:
                self.commits.append((request.read_number("q"), request.read_string()))
                self.committed_offset, self.commit_metadata = self.commits[-1]
            return pack_partition(no_error)
        return no_error + self.answer_group_request(api_key, request)

    def answer_group_request(self, api_key, request):
        if api_key == JOIN_GROUP:
            request.skip_fields("sissi")
            protocol, member_id = pack_string(request.read_string()), pack_string(b"member")
            members = pack_array([member_id + pack_bytes(request.read(request.read_number("i")))])
            self.generation += 1
            return pack_numbers("i", self.generation) + protocol + 2 * member_id + members
        if api_key == SYNC_GROUP:
            request.skip_fields("sisis")
            return pack_bytes(request.read(request.read_number("i")))
        return self.address if api_key == FIND_COORDINATOR else b""

    def fetch_records(self, request):
        request.skip_fields("iiiibisii")
        offset = request.read_number("q")
        if offset == len(self.batches):
            time.sleep(0.05)
        with self.lock:
            end_offset = len(self.batches)
            is_valid = self.first_offset <= offset <= end_offset
            error_code = 0 if is_valid else OFFSET_OUT_OF_RANGE
            aborted = [
                pack_numbers("qq", PRODUCER_ID, first)
                for first, last in self.aborted_ranges
                if last >= offset
            ]
            body = pack_numbers("hqqq", error_code, end_offset, end_offset, self.first_offset)
            body += pack_array(aborted) + pack_bytes(b"".join(self.batches[offset:] * is_valid))
        return pack_numbers("i", 0) + pack_partition(body)


@contextlib.contextmanager
def run_kafka_broker():
    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                connection = listener.accept()[0]
                threading.Thread(
                    target=broker.serve_connection, args=[connection], daemon=True
                ).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        broker = KafkaBroker(listener.getsockname()[1])
        threading.Thread(target=accept_connections, daemon=True).start()
        yield broker
