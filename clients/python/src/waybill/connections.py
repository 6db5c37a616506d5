"""Persistent connections, and single attempts of a request."""

import contextlib
import dataclasses
import http.client
import ipaddress
import os
import select
import ssl
import threading
import urllib.parse
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Any

from waybill.values import WaybillError, decode_json, encode_json

CLUSTER_HEADER = "Waybill-Cluster"
CONNECT_TIMEOUT_SECONDS = 2.0
MISDIRECTED_STATUS = 421
RETRYABLE_STATUSES = (408, 429, 502, 503, 504)


@dataclasses.dataclass
class Request:
    method: str
    path: str
    parameters: Mapping[str, object] = dataclasses.field(default_factory=dict)  # None is omitted.
    body: bytes | None = None
    headers: Mapping[str, str] = dataclasses.field(default_factory=dict)

    def format_target(self) -> str:
        present = {name: value for name, value in self.parameters.items() if value is not None}
        query = urllib.parse.urlencode(present, quote_via=urllib.parse.quote)
        return f"{self.path}?{query}" if query else self.path


def build_json_request(path: str, parameters: Mapping[str, object], **members: object) -> Request:
    body = encode_json({name: value for name, value in members.items() if value is not None})
    return Request("POST", path, parameters, body.encode(), {"Content-Type": "application/json"})


def is_confidential(url: str) -> bool:
    """Return whether an API key may be sent to url."""
    parts = urllib.parse.urlsplit(url)
    if parts.scheme == "https" or parts.hostname == "localhost":
        return True
    try:
        return ipaddress.ip_address(parts.hostname or "").is_loopback
    except ValueError:
        return False


def _convert_response(url: str, response: http.client.HTTPResponse) -> WaybillError:
    status = response.status
    try:
        body = decode_json(response.read())
        message, is_retryable = body["error"]["message"], body["error"].get("retryable")
    except (ValueError, KeyError, TypeError):
        body, is_retryable = {}, None
        message = f"HTTP status {status} from {url}, which is a proxy or not a node"
    if is_retryable is None or status == 408:
        is_retryable = status in RETRYABLE_STATUSES
    return WaybillError(message, status=status, is_retryable=is_retryable, body=body)


class ConnectionPool:
    """Thread-safe. It opens a connection for each concurrent request to a URL.

    Its cluster is the first one that an endpoint names, and each later request names it too.
    """

    def __init__(
        self,
        endpoints: Collection[str],
        api_key: str | None,
        ca_file: str | os.PathLike[str] | None,
    ) -> None:
        self.cluster_id: str | None = None
        self._endpoints = endpoints
        self._headers = {"Authorization": f"Bearer {api_key.strip()}"} if api_key else {}
        self._ca_file = ca_file
        self._ca_contents: bytes | None = None  # Those of _tls_context.
        self._tls_context: ssl.SSLContext | None = None
        self._lock = threading.Lock()
        self._idle_connections: dict[str, list[http.client.HTTPConnection]] = {}
        self._pid = os.getpid()

    def close_connections(self) -> None:
        with self._lock:
            idle_connections, self._idle_connections = self._idle_connections, {}
        for connections in idle_connections.values():
            for connection in connections:
                connection.close()

    def fetch_json(self, url: str, request: Request, timeout: float) -> Any:
        with self.open_response(url, request, timeout) as response:
            try:
                return decode_json(response.read())
            except ValueError as error:
                raise WaybillError(f"the response of {url} is not JSON: {error}") from error

    @contextlib.contextmanager
    def open_response(
        self, url: str, request: Request, timeout: float
    ) -> Iterator[http.client.HTTPResponse]:
        """Yield a response with status 200. Any failure, also while it is read, is a WaybillError.

        timeout bounds each wait for the peer.
        """
        connection = self._take_connection(url, timeout)
        is_reusable = False
        try:
            if connection.sock is None:
                connection.connect()
            assert connection.sock is not None
            connection.sock.settimeout(timeout)
            headers = {**self._headers, **request.headers}
            if self.cluster_id is not None:
                headers[CLUSTER_HEADER] = self.cluster_id
            # A refusal may precede the end of the upload.
            with contextlib.suppress(BrokenPipeError):
                connection.request(request.method, request.format_target(), request.body, headers)
            response = connection.getresponse()
            refusal = None if response.status == 200 else _convert_response(url, response)
            # Overload is refused before the header is added, and such a refusal confirms nothing.
            if refusal is None or not refusal.is_retryable or "unsaved" in refusal.body:
                self._check_cluster(url, response)
            if refusal is not None:
                is_reusable = True
                raise refusal
            yield response
            is_reusable = response.isclosed()
        except (OSError, http.client.HTTPException) as error:
            is_retryable = not isinstance(error, ssl.SSLCertVerificationError)
            raise WaybillError(f"{url}: {error!r}", is_retryable=is_retryable) from error
        finally:
            if is_reusable and connection.sock is not None:
                with self._lock:
                    self._idle_connections.setdefault(url, []).append(connection)
            else:
                connection.close()

    def _check_cluster(self, url: str, response: http.client.HTTPResponse) -> None:
        """A proxy or an older node names no cluster, which only an endpoint may omit."""
        cluster_id = response.headers.get(CLUSTER_HEADER)
        with self._lock:
            self.cluster_id = self.cluster_id or cluster_id
        if cluster_id == self.cluster_id or (cluster_id is None and url in self._endpoints):
            return
        message = f"{url} is not a node of cluster {self.cluster_id}, which answered first"
        raise WaybillError(message, status=MISDIRECTED_STATUS)

    def _load_tls_context(self) -> ssl.SSLContext:
        """Follow the changes of the CA file, but keep the last context while it is unusable."""
        try:
            contents = None if self._ca_file is None else Path(self._ca_file).read_bytes()
            if self._tls_context is None or contents != self._ca_contents:
                context = ssl.create_default_context(cafile=self._ca_file)
                self._tls_context, self._ca_contents = context, contents
        except OSError:
            if self._tls_context is None:
                raise
        return self._tls_context

    def _take_connection(self, url: str, timeout: float) -> http.client.HTTPConnection:
        if self._pid != os.getpid():  # A forked child must not read its parent's responses.
            self._pid, self._lock, self._idle_connections = os.getpid(), threading.Lock(), {}
        with self._lock:
            connections = self._idle_connections.get(url, [])
            while connections:
                connection = connections.pop()
                poller = select.poll()
                poller.register(connection.sock, select.POLLIN)
                if not poller.poll(0):  # Otherwise the peer has closed it.
                    return connection
                connection.close()
        address = urllib.parse.urlsplit(url).netloc
        timeout = min(timeout, CONNECT_TIMEOUT_SECONDS)
        if url.startswith("http://"):
            return http.client.HTTPConnection(address, timeout=timeout)
        with self._lock:
            context = self._load_tls_context()
        return http.client.HTTPSConnection(address, timeout=timeout, context=context)
