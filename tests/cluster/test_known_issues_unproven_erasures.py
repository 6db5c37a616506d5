"""Open bugs of erasures that are inserted again without proof of their commit."""

import signal
import time

from harness.etcd import erase_etcd
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.releases import get_release_binary
from test_unproven_erasures import (
    EVENTS,
    erase_after_refused_events,
    recover_from_crash,
    write_around_refused_erasure,
)


@mark_known_issue("a node of 4.0 sends the erasures of its quarantine as committed ones")
def test_late_holder_of_4_0_stores_no_refused_erasure(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    holder_name, other_names = write_around_refused_erasure(cluster, signal.SIGKILL)
    erase_etcd(cluster)
    cluster.run_command("recover", "--allow-absent")
    cluster.run_command("local", "start", holder_name, "--binary", get_release_binary(4))
    cluster.wait_until_healthy()
    time.sleep(2)  # It restores its quarantine in the background.
    timeline = cluster.get_api(other_names[0]).get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == EVENTS


@mark_known_issue("a slow clock puts an erasure before an earlier, refused event")
def test_refused_event_defeats_no_erasure_beside_a_slow_clock(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    other_names = erase_after_refused_events(cluster)
    recover_from_crash(cluster, other_names[1:])
    timeline = cluster.get_api(other_names[0]).get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == []
