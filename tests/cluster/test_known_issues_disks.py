"""Open bugs beside faulty disks. See docs/known-issues.md."""

import contextlib
import os

import pytest

from harness.events import make_event, make_shipment_id
from harness.failing_io import FailingIo
from harness.known_issues import expect_known_issue, mark_known_issue


@pytest.fixture
def failing_io(new_cluster, tmp_path):
    """Depends on new_cluster, so that the hangs end before the cluster stops."""
    control = FailingIo(tmp_path / "rule")
    yield control
    with contextlib.suppress(FileNotFoundError):
        control.stop_failures()


@mark_known_issue("insert parts stay in memory until a merge, so the writer limits their size")
def test_shard_accepts_writes_while_all_merges_fail(new_cluster, failing_io):
    new_cluster.bring_up("--shards", 1, environment=failing_io.environment)
    api = new_cluster.get_api()
    failing_io.start_failures("open", "EIO", "*/data/staging/0*")
    for _ in range(150):
        events = [make_event(make_shipment_id(), text=os.urandom(100_000).hex()) for _ in range(10)]
        with expect_known_issue():
            assert b"waiting for a merge" not in api.post_events(events).body
