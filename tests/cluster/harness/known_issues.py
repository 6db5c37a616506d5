"""Expected failures: the tests of the known issues in README.md."""

import contextlib

import pytest


class KnownIssueError(Exception):
    pass


def mark_known_issue(reason):
    """A failure outside expect_known_issue is a fault of the test, and fails the run."""
    # Not strict, because some of the bugs depend on a race.
    return pytest.mark.xfail(reason=reason, strict=False, raises=KnownIssueError)


@contextlib.contextmanager
def expect_known_issue():
    """Enclose the step that shows the bug."""
    try:
        yield
    except AssertionError as error:
        raise KnownIssueError(error) from error
