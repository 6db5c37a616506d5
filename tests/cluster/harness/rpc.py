"""Single calls to the internal port of a process. See docs/formats/messages.md."""

import struct

from harness.workload import compute_checksum


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, value):
    """Return a Protobuf field, whose value is an integer or bytes."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def call_method(connection, message_version, method_id, payload=b""):
    """Return the payload of the reply, as text."""
    fields = (b"WBRC", message_version, 1, method_id, 1, compute_checksum(payload), len(payload))
    header = struct.pack("<4sHBxH6xQ8xQI", *fields)
    connection.sendall(header + struct.pack("<Q", compute_checksum(header))[:4] + payload)
    with connection.makefile("rb") as reader:
        [payload_size] = struct.unpack("<40xI4x", reader.read(48))
        return reader.read(payload_size).decode(errors="replace")
