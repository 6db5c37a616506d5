"""Retries, node discovery and the token, which all requests of a client share."""

import contextlib
import os
import random
import threading
import time
import urllib.parse
from collections.abc import Iterable
from typing import Any

from waybill.connections import MISDIRECTED_STATUS, ConnectionPool, Request, is_confidential
from waybill.routing import Router
from waybill.values import WaybillError

DISCOVERY_INTERVAL_SECONDS = 30.0
DISCOVERY_RETRY_SECONDS = 2.0
DISCOVERY_TIMEOUT_SECONDS = 2.0
MIN_RETRY_DELAY_SECONDS = 0.02
MAX_RETRY_DELAY_SECONDS = 1.0


def _parse_endpoints(endpoints: str | Iterable[str]) -> list[str]:
    texts = endpoints.split(",") if isinstance(endpoints, str) else endpoints
    urls = [text.strip().rstrip("/") for text in texts]
    for url in urls or [""]:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path:
            raise ValueError(f"an endpoint must be http[s]://HOST[:PORT], got {url!r}")
    return urls


class Attempts:
    """The attempts of one request, until the session's timeout."""

    def __init__(self, router: Router, timeout: float, shipment_id: str | None = None) -> None:
        self._router = router
        self._shipment_id = shipment_id
        self.timeout = timeout
        self._start_time = time.monotonic()
        self._failed_urls: list[str] = []
        # Each has an untrusted certificate or another cluster, so waiting does not help.
        self._unusable_urls: list[str] = []
        self._last_retryable_error: WaybillError | None = None
        self.url = router.choose_url(shipment_id, [])
        self.timeout_factor = 1  # A slow cluster must not fail every attempt.

    def record_progress(self) -> None:
        self._start_time = time.monotonic()

    def prepare_retry(self, error: WaybillError) -> None:
        """Choose the next URL after the suggested delay, or raise error if it is final."""
        is_of_url = error.status in (None, MISDIRECTED_STATUS)
        if is_of_url:
            self._router.record_failure(self.url)
        if error.is_retryable:
            self._last_retryable_error = error
        elif is_of_url:
            self._unusable_urls.append(self.url)
        else:
            raise error
        self._failed_urls.append(self.url)
        # A damaged handshake or one node behind a proxy can cause such an error, so it is repeated.
        excluded_urls = {url for url in self._unusable_urls if self._unusable_urls.count(url) > 2}
        has_usable_url = self._last_retryable_error is not None
        if excluded_urls.issuperset(self._router.list_urls(includes_nodes=has_usable_url)):
            raise error
        if time.monotonic() - self._start_time >= self.timeout:
            raise self._last_retryable_error or error
        self.url = self._router.choose_url(self._shipment_id, self._failed_urls, excluded_urls)
        can_try_other = is_of_url and self.url not in self._failed_urls
        if isinstance(error.__cause__, TimeoutError):
            self.timeout_factor = min(2 * self.timeout_factor, 8)
        if not can_try_other:
            backoff = MIN_RETRY_DELAY_SECONDS * 2 ** min(len(self._failed_urls), 10)
            suggested_delay = error.body.get("error", {}).get("retry_after_ms", 0) / 1000
            delay = max(suggested_delay, min(backoff, MAX_RETRY_DELAY_SECONDS))
            time.sleep(delay * random.uniform(1, 1.5))


class Session:
    def __init__(
        self,
        endpoints: str | Iterable[str],
        api_key: str | None,
        ca_file: str | os.PathLike[str] | None,
        timeout: float,
        should_discover: bool,
    ) -> None:
        urls = _parse_endpoints(endpoints)
        if api_key and not all(map(is_confidential, urls)):
            raise ValueError(f"an API key needs https or a loopback address, got {urls}")
        self._needs_confidentiality = bool(api_key) or any(url.startswith("https") for url in urls)
        self._timeout = timeout
        self._router = Router(urls)
        self._lock = threading.Lock()
        self._discovery_time = 0.0 if should_discover else float("inf")
        self.connections = ConnectionPool(urls, api_key, ca_file)
        self.token: str | None = None

    def add_token(self, token: str) -> None:
        with self._lock:
            self.token = max(self.token or "", token)

    def start_attempts(self, shipment_id: str | None = None) -> Attempts:
        self._discover_nodes()
        return Attempts(self._router, self._timeout, shipment_id)

    def send_attempt(self, attempts: Attempts, request: Request, timeout: float) -> Any:
        reply = self.connections.fetch_json(
            attempts.url, request, timeout * attempts.timeout_factor
        )
        self._router.record_success(attempts.url)
        return reply

    def fetch_json(self, request: Request, timeout: float, shipment_id: str | None = None) -> Any:
        """request must be safe to repeat. timeout is that of its first attempt."""
        attempts = self.start_attempts(shipment_id)
        while True:
            try:
                return self.send_attempt(attempts, request, timeout)
            except WaybillError as error:
                attempts.prepare_retry(error)

    def _discover_nodes(self) -> None:
        with self._lock:
            now = time.monotonic()
            if now < self._discovery_time:
                return
            self._discovery_time = now + DISCOVERY_INTERVAL_SECONDS
        url = self._router.choose_url(None, [])
        try:
            request = Request("GET", "/v1/routing")
            document = self.connections.fetch_json(url, request, DISCOVERY_TIMEOUT_SECONDS)
        except WaybillError as error:
            # An ingest key may not read the map, and a node of release 3 has none.
            if error.status in (None, MISDIRECTED_STATUS):
                self._router.record_failure(url)
            if error.is_retryable or error.status == MISDIRECTED_STATUS:
                self._discovery_time = time.monotonic() + DISCOVERY_RETRY_SECONDS
            return
        if self.connections.cluster_id is None:  # No reuse of a node's address would be noticed.
            return
        with contextlib.suppress(KeyError, TypeError, ValueError):  # The endpoints suffice.
            self._router.set_map(
                document, lambda url: not self._needs_confidentiality or is_confidential(url)
            )
