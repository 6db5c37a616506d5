"""The cluster that write_golden_duplicates.py has made."""

from typing import Any

from harness.events import make_event
from harness.golden import GOLDEN_DIRECTORY

ARCHIVE_PATH = GOLDEN_DIRECTORY / "duplicates.tar.zst"
DAY_COUNT = 24
MIN_DAY_ROW_COUNT = 5000  # Enough for a part of its own.
RESENT_COUNT = 5  # The first events of one day are stored twice.


def make_day_events(day: int) -> list[dict[str, Any]]:
    """The number of events identifies the day."""
    return [
        make_event(f"S{index}", day * 86_400 + index) for index in range(MIN_DAY_ROW_COUNT + day)
    ]
