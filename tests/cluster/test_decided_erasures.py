"""A refused erasure stays refused in a recovery, although its writer has not restarted since."""

import signal
import time

import pytest

from harness.etcd import erase_etcd
from harness.events import make_batch, make_event
from harness.single_shard import NODE_NAMES, list_entries
from harness.waiting import wait_until
from test_unproven_erasures import (
    ERASE_REQUEST,
    EVENTS,
    get_writer_name,
    make_clock_environment,
    write_around_refused_erasure,
)


def leave_refused_erasure_in_segments(cluster):
    """Return its writer, which is running but has lost the role."""
    cluster.bring_up("--shards", 1)
    for event in EVENTS[:5]:  # The nodes move on to a preallocated segment, which stays in use.
        cluster.get_api().save_events([event])
        time.sleep(0.7)
    cluster.wait_until_healthy()
    writer_name = get_writer_name(cluster)
    other_names = sorted({*NODE_NAMES} - {writer_name})
    with cluster.pause_processes(*other_names):
        cluster.get_api(writer_name).send_request(*ERASE_REQUEST).parse_error(503)
        cluster.send_signal(signal.SIGSTOP, writer_name)
    cluster.get_api(other_names[0]).save_events(make_batch(1))
    cluster.send_signal(signal.SIGCONT, writer_name)
    wait_until(
        lambda: writer_name in {entry["node"] for entry in list_entries(cluster)},
        "the writer's quarantine entry",
    )
    return writer_name


def test_recover_stores_no_decided_erasure_from_a_segment(new_cluster):
    cluster = new_cluster
    leave_refused_erasure_in_segments(cluster)
    time.sleep(2)  # The replicas journal the commit that has decided it.
    erase_etcd(cluster)
    cluster.run_command("recover")
    assert cluster.get_api().get_timeline("S1")["events"] == EVENTS[:5]


@pytest.mark.soak
def test_recover_keeps_the_events_that_the_same_writer_acknowledged_later(new_cluster):
    cluster = new_cluster
    writer_name = leave_refused_erasure_in_segments(cluster)
    api = cluster.get_api(writer_name)

    def is_writer_again():
        time.sleep(1)
        api.save_events(make_batch(1))
        return get_writer_name(cluster) == writer_name

    wait_until(is_writer_again, "the return of the writer role")
    for event in EVENTS[5:]:
        api.save_events([event])
    time.sleep(3)
    erase_etcd(cluster)
    cluster.run_command("recover")
    cluster.run_command("quarantine", "restore")
    assert api.get_timeline("S1")["events"] == EVENTS


@pytest.mark.soak
def test_merge_after_recover_hides_no_later_event_beside_a_wrong_clock(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    writer_name, other_names = write_around_refused_erasure(
        cluster, signal.SIGKILL, environment=make_clock_environment(-30)
    )
    time.sleep(3)
    erase_etcd(cluster)
    cluster.start_processes(writer_name)
    cluster.run_command("recover")
    api = cluster.get_api(other_names[0])
    for index in range(12):  # Their parts are merged with those of the first epoch.
        api.save_events([make_event(f"T{index}", offset) for offset in range(5)])
        api.save_events([make_event(f"T{index}", offset) for offset in range(5, 10)])
        time.sleep(1.5)
    cluster.run_command("quarantine", "restore")
    assert api.get_timeline("S1")["events"] == EVENTS
