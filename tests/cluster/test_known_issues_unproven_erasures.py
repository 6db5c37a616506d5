"""Open bugs of erasures that are inserted again without proof of their commit."""

import signal
import time

from harness.erasure import erase_shipments
from harness.etcd import erase_etcd
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.releases import get_release_binary
from harness.single_shard import NODE_NAMES, list_entries
from harness.waiting import wait_until
from test_unproven_erasures import (
    EVENTS,
    TO_TIME,
    crash_processes,
    get_writer_name,
    make_clock_environment,
    recover_from_crash,
    write_around_refused_erasure,
)


@mark_known_issue("a node of 4.0 sends the erasures of its quarantine as committed ones")
def test_holder_of_4_0_stores_no_refused_erasure(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    holder_name, other_names = write_around_refused_erasure(cluster, signal.SIGKILL)
    cluster.run_command("local", "start", holder_name, "--binary", get_release_binary(4))
    cluster.wait_until_healthy()
    wait_until(lambda: list_entries(cluster), "a quarantine entry")
    erase_etcd(cluster)
    cluster.run_command("recover")
    timeline = cluster.get_api(other_names[0]).get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == EVENTS


@mark_known_issue("a slow clock puts an erasure before an earlier, refused event")
def test_refused_event_defeats_no_erasure_beside_a_slow_clock(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    cluster.get_api().save_events(EVENTS[:5])
    cluster.wait_until_healthy()
    time.sleep(1)
    writer_name = get_writer_name(cluster)
    other_names = sorted({*NODE_NAMES} - {writer_name})
    with cluster.pause_processes(*other_names):
        cluster.get_api(writer_name).post_events(EVENTS[5:]).parse_error(503)
        cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes(other_names[0])
    cluster.run_command("local", "start", other_names[1], environment=make_clock_environment(-30))
    api, pids = cluster.get_api(other_names[0]), cluster.get_pids()
    api.get_timeline("S1")
    time.sleep(3)  # The median becomes the slow clock's time.
    erase_shipments(api, ["S1"], to=TO_TIME)
    crash_processes(cluster, pids)
    recover_from_crash(cluster, other_names[1:])
    timeline = api.get_timeline("S1")["events"]
    with expect_known_issue():
        assert timeline == []
