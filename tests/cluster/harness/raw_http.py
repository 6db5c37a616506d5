"""Requests that an HTTP library would not send."""

import http.client
import socket
import urllib.parse

from harness.api import NDJSON_CONTENT_TYPE, Response
from harness.waiting import TIMEOUT_SECONDS


def format_post_header(body_size, headers=None, target="/v1/events"):
    headers = {"Content-Type": NDJSON_CONTENT_TYPE, "Content-Length": body_size} | (headers or {})
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"POST {target} HTTP/1.1\r\nHost: localhost\r\n{lines}\r\n".encode()


class RawConnection:
    def __init__(self, url, first_bytes=b""):
        address = urllib.parse.urlsplit(url)
        self.socket = socket.create_connection((address.hostname, address.port), TIMEOUT_SECONDS)
        self.reader = self.socket.makefile("rb")
        self.socket.sendall(first_bytes)

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.reader.close()
        self.socket.close()

    def read_response(self):
        """Return the next response, even an interim one. Its body must not be chunked."""
        version, status_code, _reason = self.reader.readline().split(b" ", 2)
        assert version == b"HTTP/1.1"
        headers = http.client.parse_headers(self.reader)
        body = self.reader.read(int(headers.get("Content-Length", 0)))
        return Response(int(status_code), headers, body)
