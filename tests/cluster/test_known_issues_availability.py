"""Open bugs in availability and in the status. The README's known issues describe each."""

import pytest

pytestmark = pytest.mark.xfail(reason="a known issue", strict=False, raises=AssertionError)

TIMEOUT_SECONDS = 5
