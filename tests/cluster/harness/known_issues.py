"""The mark of a test that shows one of the README's known issues."""

import pytest


def mark_known_issue(reason):
    """Any exception but a failed assertion is a fault of the test, and fails the run."""
    return pytest.mark.xfail(reason=reason, strict=False, raises=AssertionError)
