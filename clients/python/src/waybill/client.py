"""The methods of the client."""

import dataclasses
import itertools
import os
import urllib.parse
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Self

from waybill.changes import ChangeReader, read_cursor_file, write_cursor_file
from waybill.connections import Request, build_json_request
from waybill.erasure import erase_batch, wait_for_purge
from waybill.export import stream_events, write_parquet
from waybill.session import Session
from waybill.values import Consistency, Event, Time, WriteResult, format_time
from waybill.writer import Writer

LOOKUP_TIMEOUT_SECONDS = 2.0
MAX_PAGE_SIZE = 10_000
MAX_ID_COUNT = 1000  # In one request.


def _split_ids(shipment_ids: Iterable[str]) -> list[list[str]]:
    if isinstance(shipment_ids, str | bytes | bytearray):
        raise TypeError(f"shipment_ids must be an iterable of ids, got the string {shipment_ids!r}")
    if hasattr(type(shipment_ids), "columns"):  # A data frame iterates over their names.
        raise TypeError("shipment_ids must be an iterable of ids, got a table; pass its id column")
    ids = list(dict.fromkeys(shipment_ids))
    return [ids[index : index + MAX_ID_COUNT] for index in range(0, len(ids), MAX_ID_COUNT)]


def _format_partition(partition: tuple[int, int] | None) -> str | None:
    return None if partition is None else "{}/{}".format(*partition)


class Client:
    """A thread-safe client of one cluster. Its reads see its own writes.

    endpoints are URLs of nodes or load balancers. Unless discover_nodes is false, requests go
    directly to the nodes that those name. Each request is retried for timeout seconds.
    """

    def __init__(
        self,
        endpoints: str | Iterable[str],
        api_key: str | None = None,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 120,
        discover_nodes: bool = True,
    ) -> None:
        self._session = Session(endpoints, api_key, ca_file, timeout, discover_nodes)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._session.connections.close_connections()

    @property
    def token(self) -> str | None:
        """The greatest token so far, which every read sends."""
        return self._session.token

    def add_token(self, token: str) -> None:
        """Make later reads see the writes of another client."""
        self._session.add_token(token)

    def write_events(
        self,
        events: Iterable[Mapping[str, Any]],
        *,
        timezone: str | None = None,
        on_invalid: Literal["fail", "report"] = "fail",
        check_ids: bool = True,
        batch_size: int = 5000,
    ) -> WriteResult:
        """Store any number of events, in their order. After an error, earlier batches stay."""
        parameters = {
            "timezone": timezone,
            "on_invalid": on_invalid,
            "check_ids": None if check_ids else "false",
        }
        return Writer(self._session, parameters).write_events(events, batch_size)

    def get_timeline(
        self,
        shipment_id: str,
        *,
        from_: Time | None = None,
        to: Time | None = None,
        timezone: str | None = None,
        order: Literal["asc", "desc"] = "asc",
        limit: int | None = None,
        consistency: Consistency = "bounded",
    ) -> list[Event]:
        """Return the shipment's events with from_ <= event_time < to."""
        path = f"/v1/shipments/{urllib.parse.quote(shipment_id, safe='')}/events"
        parameters = self._build_parameters(from_, to, timezone, consistency) | {"order": order}
        request = Request("GET", path, parameters)
        return list(self._read_pages(request, limit, LOOKUP_TIMEOUT_SECONDS, shipment_id))

    def get_latest(
        self,
        shipment_ids: Iterable[str],
        *,
        to: Time | None = None,
        timezone: str | None = None,
        consistency: Consistency = "bounded",
    ) -> dict[str, Event | None]:
        """Return each shipment's last event before to, by default five minutes from now."""
        latest: dict[str, Event | None] = {}
        parameters = self._build_parameters(None, to, timezone, consistency)
        for ids in _split_ids(shipment_ids):
            request = build_json_request("/v1/shipments/latest", parameters, shipment_ids=ids)
            reply = self._session.fetch_json(request, LOOKUP_TIMEOUT_SECONDS, ids[0])
            latest |= {shipment_id: reply["latest"][shipment_id] for shipment_id in ids}
        return latest

    def query(
        self,
        where: Mapping[str, Any] | None = None,
        *,
        from_: Time | None = None,
        to: Time | None = None,
        timezone: str | None = None,
        source: Literal["latest"] | None = None,
        latest_where: Mapping[str, Any] | None = None,
        group_by: Sequence[str] | None = None,
        aggregates: Sequence[str] | None = None,
        order: Literal["asc", "desc"] | None = None,
        limit: int | None = None,
        consistency: Consistency = "bounded",
        timeout_ms: int = 30_000,
    ) -> Iterator[dict[str, Any]]:
        """Yield the matching events, page by page, or with group_by or aggregates the groups."""
        parameters = self._build_parameters(from_, to, timezone, consistency)
        request = build_json_request(
            "/v1/query",
            parameters | {"order": order, "timeout_ms": timeout_ms},
            where=where,
            source=source,
            latest_where=latest_where,
            group_by=group_by,
            aggregates=aggregates,
        )
        timeout = timeout_ms / 1000 + LOOKUP_TIMEOUT_SECONDS
        if not group_by and not aggregates:
            return self._read_pages(request, limit, timeout)
        return iter(self._fetch_page(request, timeout)["rows"][:limit])

    def follow_changes(
        self,
        cursor: str | None = None,
        *,
        start: Literal["oldest", "now"] = "oldest",
        partition: tuple[int, int] | None = None,
        cursor_file: str | os.PathLike[str] | None = None,
        on_cursor: Callable[[str], None] | None = None,
        follow: bool = True,
    ) -> Iterator[dict[str, Any]]:
        """Yield the changes after cursor, or else that of cursor_file, or else start.

        Once the caller has processed a page, its cursor goes to on_cursor and then to cursor_file.
        Without follow, it ends once it has the changes that were acknowledged before the call.
        """

        def save_cursor(next_cursor: str) -> None:
            if on_cursor is not None:
                on_cursor(next_cursor)
            if cursor_file is not None:
                write_cursor_file(Path(cursor_file), next_cursor)

        if cursor is None and cursor_file is not None:
            cursor = read_cursor_file(Path(cursor_file))
        reader = ChangeReader(self._session, _format_partition(partition), save_cursor)
        # This call, not the first iteration, fixes "now".
        page = reader.fetch_page(0, cursor=cursor, start=start if cursor is None else None)
        return reader.stream_changes(page, follow)

    def erase_shipments(
        self,
        shipment_ids: Iterable[str],
        *,
        from_: Time | None = None,
        to: Time | None = None,
        timezone: str | None = None,
        wait: bool = False,
    ) -> dict[str, str]:
        """Erase the events with from_ <= event_time < to for good, and return each shipment's to.

        Without to, it is the cluster's time, and the stored events with later times are retracted.
        With wait, return only once no node has their bytes.
        """
        parameters = {"from": format_time(from_), "to": format_time(to), "timezone": timezone}
        end_times: dict[str, str] = {}
        batches = _split_ids(shipment_ids)
        for shipment_id in itertools.chain.from_iterable(batches):
            if isinstance(shipment_id, str) and shipment_id != shipment_id.strip():
                warnings.warn(f"the shipment id {shipment_id!r} is padded", stacklevel=2)
        for ids in batches:
            end_times |= dict.fromkeys(ids, erase_batch(self._session, ids, parameters))
        if wait:
            wait_for_purge(self._session)
        return end_times

    def export_parquet(
        self,
        path: str | os.PathLike[str],
        *,
        from_: Time | None = None,
        to: Time | None = None,
        timezone: str | None = None,
        partition: tuple[int, int] | None = None,
        consistency: Consistency = "bounded",
    ) -> int:
        """Write the events to a file, and return their number. partition is (index, count)."""
        parameters = self._build_parameters(from_, to, timezone, consistency)
        parameters["partition"] = _format_partition(partition)
        events = stream_events(self._session, Request("GET", "/v1/export", parameters))
        return write_parquet(events, Path(path))

    def _build_parameters(
        self, from_: Time | None, to: Time | None, timezone: str | None, consistency: Consistency
    ) -> dict[str, object]:
        return {
            "from": format_time(from_),
            "to": format_time(to),
            "timezone": timezone,
            "consistency": consistency,
            "token": self.token,
        }

    def _fetch_page(self, request: Request, timeout: float, shipment_id: str | None = None) -> Any:
        page = self._session.fetch_json(request, timeout, shipment_id)
        for text in page.get("warnings", ()):
            warnings.warn(text, stacklevel=3)
        return page

    def _read_pages(
        self, request: Request, limit: int | None, timeout: float, shipment_id: str | None = None
    ) -> Iterator[Event]:
        cursor = None
        while limit != 0:
            page_size = MAX_PAGE_SIZE if limit is None else min(limit, MAX_PAGE_SIZE)
            parameters = dict(request.parameters, limit=page_size, cursor=cursor)
            page_request = dataclasses.replace(request, parameters=parameters)
            page = self._fetch_page(page_request, timeout, shipment_id)
            yield from page["events"]
            if (cursor := page.get("next_cursor")) is None:
                return
            if limit is not None:
                limit -= len(page["events"])
