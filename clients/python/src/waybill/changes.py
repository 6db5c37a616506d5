"""Follows GET /v1/changes."""

import dataclasses
import os
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from waybill.connections import Request
from waybill.session import Session

# An empty page covers what was acknowledged this long before its reply.
STALENESS_SECONDS = 1
FOLLOW_WAIT_SECONDS = 5
RESPONSE_TIMEOUT_SECONDS = 5


def read_cursor_file(path: Path) -> str | None:
    try:
        return path.read_text().strip() or None
    except FileNotFoundError:
        return None


def write_cursor_file(path: Path, cursor: str) -> None:
    """A crash leaves the old cursor or the new one."""
    temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}")
    try:
        with temporary_path.open("w") as file:
            file.write(cursor + "\n")
            file.flush()
            os.fsync(file.fileno())
        os.replace(temporary_path, path)
    finally:
        temporary_path.unlink(missing_ok=True)


@dataclasses.dataclass
class ChangeReader:
    session: Session
    partition: str | None
    save_cursor: Callable[[str], None]

    def fetch_page(self, wait_seconds: int, **position: str | None) -> Any:
        parameters = dict(position, partition=self.partition, wait_ms=1000 * wait_seconds)
        request = Request("GET", "/v1/changes", parameters)
        return self.session.fetch_json(request, wait_seconds + RESPONSE_TIMEOUT_SECONDS)

    def stream_changes(self, page: Any, should_follow: bool) -> Iterator[dict[str, Any]]:
        """Yield the changes of page and the later ones. A cursor is saved after its page."""
        coverage_time = time.monotonic() + STALENESS_SECONDS
        saved_cursor, is_last = None, False
        while True:
            yield from page["changes"]
            if page["next_cursor"] != saved_cursor:
                self.save_cursor(saved_cursor := page["next_cursor"])
            if is_last:
                return
            is_late_enough = time.monotonic() >= coverage_time
            wait_seconds = FOLLOW_WAIT_SECONDS if should_follow else STALENESS_SECONDS
            page = self.fetch_page(wait_seconds, cursor=page["next_cursor"])
            is_current = not page["has_more"] and (is_late_enough or not page["changes"])
            is_last = is_current and not should_follow
