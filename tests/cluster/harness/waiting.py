"""Bounded waits. A timeout only ends a test that would hang; it is not a latency assertion."""

import time
from collections.abc import Callable
from typing import TypeVar

TIMEOUT_SECONDS = 120
POLL_INTERVAL_SECONDS = 0.05

Result = TypeVar("Result")


def wait_until(
    condition: Callable[[], Result],
    description: str,
    timeout_seconds: float = TIMEOUT_SECONDS,
    poll_interval_seconds: float = POLL_INTERVAL_SECONDS,
) -> Result:
    """Return the first truthy result of condition(), or fail after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout_seconds} s: {description}"
        time.sleep(poll_interval_seconds)
    return result
