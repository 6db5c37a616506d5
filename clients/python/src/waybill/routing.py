"""Chooses the node for each attempt. A wrong choice costs a forward, never a wrong answer."""

import bisect
import random
import time
from collections.abc import Callable, Container, Mapping, Sequence
from typing import Any

import xxhash

MIN_AVOIDANCE_SECONDS = 1.0
MAX_AVOIDANCE_SECONDS = 60.0


class Router:
    """Thread-safe, because each change is one assignment."""

    def __init__(self, endpoints: Sequence[str]) -> None:
        self._endpoints = list(endpoints)
        self._node_urls: list[str] = []
        self._ranges: list[tuple[int, int, list[str]]] = []  # The first and last hash, and URLs.
        self._failures: dict[str, tuple[float, float]] = {}  # Its time, and the seconds to avoid.

    def set_map(self, document: Mapping[str, Any], is_usable: Callable[[str], bool]) -> None:
        """document is the response of GET /v1/routing."""
        if document["hash"] != "xxh3_64":
            return
        self._ranges = sorted(
            (int(entry["first"], 16), int(entry["last"], 16), urls)
            for entry in document["ranges"]
            if (urls := list(filter(is_usable, entry["lookup_urls"])))
        )
        self._node_urls = sorted({url for *_, urls in self._ranges for url in urls})

    def list_urls(self, *, includes_nodes: bool = True) -> list[str]:
        return self._endpoints + (self._node_urls if includes_nodes else [])

    def choose_url(
        self,
        shipment_id: str | None,
        failed_urls: Sequence[str],
        excluded_urls: Container[str] = (),
    ) -> str:
        """failed_urls are those of the request's earlier attempts, and include excluded_urls."""
        now = time.monotonic()

        def is_avoided(url: str) -> bool:
            failure_time, seconds = self._failures.get(url, (now, 0))
            return url in failed_urls or now < failure_time + seconds

        # The endpoints come second, in case only a load balancer is reachable.
        groups = [self._endpoints, self._node_urls]
        if not failed_urls:
            owner_url = self._find_owner(shipment_id) if shipment_id is not None else None
            groups = [[owner_url] if owner_url else [], self._node_urls, self._endpoints]
        for urls in groups:
            if candidates := [url for url in urls if not is_avoided(url)]:
                return random.choice(candidates)
        # Every URL has failed, so take them in turn, and an endpoint every other time.
        all_urls = [url for url in self.list_urls() if url not in excluded_urls]
        endpoints = [url for url in all_urls if url in self._endpoints]
        urls = (endpoints if len(failed_urls) % 2 == 0 else []) or all_urls or self._endpoints
        return min(urls, key=lambda url: (failed_urls.count(url), self._failures.get(url, (0, 0))))

    def record_failure(self, url: str) -> None:
        _, seconds = self._failures.get(url, (0, 0))
        seconds = min(max(2 * seconds, MIN_AVOIDANCE_SECONDS), MAX_AVOIDANCE_SECONDS)
        self._failures[url] = time.monotonic(), seconds

    def record_success(self, url: str) -> None:
        self._failures.pop(url, None)

    def _find_owner(self, shipment_id: str) -> str | None:
        ranges = self._ranges
        shipment_hash = xxhash.xxh3_64_intdigest(shipment_id.encode())
        index = bisect.bisect_right(ranges, shipment_hash, key=lambda entry: entry[0]) - 1
        if index < 0 or shipment_hash > ranges[index][1]:
            return None
        first, last, urls = ranges[index]
        return urls[(shipment_hash - first) * len(urls) // (last - first + 1)]
