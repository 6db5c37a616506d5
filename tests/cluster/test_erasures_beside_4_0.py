"""The rule for unproven erasures also holds while a writer or a holder runs release 4.0."""

import concurrent.futures
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness.commands import BINARY_PATH
from harness.erasure import erase_shipments
from harness.etcd import erase_etcd
from harness.events import make_batch, make_event
from harness.operations import add_node_beside, run_operation
from harness.releases import get_release_binary
from harness.single_shard import NODE_NAMES, list_entries, merge_insert_parts
from harness.waiting import wait_until
from test_erasure_evidence import quarantine_refused_erasure
from test_unproven_erasures import (
    EVENTS,
    TO_TIME,
    crash_processes,
    get_writer_name,
    signal_processes,
    write_around_refused_erasure,
)


def test_recover_keeps_an_erasure_that_a_writer_of_4_0_committed(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--binary", get_release_binary(4))
    cluster.get_api().save_events(EVENTS[:5])
    cluster.get_api().save_events(EVENTS[5:])
    merge_insert_parts(cluster, lambda: make_batch(1))
    time.sleep(2)  # The replicas journal the merge.
    api, pids = cluster.get_api(get_writer_name(cluster)), cluster.get_pids()
    coordinator_pids = [pids[name] for name in cluster.list_processes("coordinator")]
    with concurrent.futures.ThreadPoolExecutor(max_workers=8) as pool:
        # The erasure stays in flight until the events have followed it into the commit chain. A
        # replica restores four parts at a time, so the last event does not race with the erasure.
        signal_processes(coordinator_pids, signal.SIGSTOP)
        requests = [pool.submit(erase_shipments, api, ["S1"], to=TO_TIME)]
        for index in range(6):
            time.sleep(0.03)
            requests.append(pool.submit(api.save_events, [make_event("S1", 50 + index)]))
        time.sleep(0.03)
        signal_processes(coordinator_pids, signal.SIGCONT)
        for request in requests:
            request.result()
    assert api.get_timeline("S1")["events"] == []
    crash_processes(cluster, pids)
    erase_etcd(cluster)
    names = [name for name in pids if not name.startswith("etcd")]
    cluster.run_command("local", "start", *names, "--binary", BINARY_PATH)
    cluster.run_command("recover")
    cluster.wait_until_healthy()
    assert api.get_timeline("S1")["events"] == []


def test_writer_of_4_0_stores_no_decided_erasure(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    api.save_events(EVENTS[:5])
    quarantine_refused_erasure(cluster, "S1")
    api.save_events(EVENTS[5:])
    (holder_name,) = {entry["node"] for entry in list_entries(cluster)}
    other_names = sorted({*NODE_NAMES} - {holder_name})
    for name in other_names:
        cluster.run_command("local", "stop", name)
        cluster.run_command("local", "start", name, "--binary", get_release_binary(4))
        cluster.wait_until_healthy()
    cluster.run_command("local", "stop", holder_name)  # A node of 4.0 becomes the writer.
    cluster.get_api(other_names[0]).save_events(make_batch(1))
    cluster.start_processes(holder_name)
    cluster.wait_until_healthy()
    assert get_writer_name(cluster) in other_names
    assert api.get_timeline("S1")["events"] == EVENTS
    cluster.run_command("quarantine", "restore")
    assert api.get_timeline("S1")["events"] == EVENTS


def test_writer_of_4_0_stores_no_undecided_erasure_that_covers_a_later_event(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    # The first writer is also that of the recovery, so another node must get the erasure.
    cluster.get_api().save_events(make_batch(1))
    first_name = get_writer_name(cluster)
    cluster.run_command("local", "stop", first_name)
    cluster.get_api(min({*NODE_NAMES} - {first_name})).save_events(make_batch(1))
    cluster.start_processes(first_name)
    cluster.wait_until_healthy()
    holder_name, other_names = write_around_refused_erasure(cluster, signal.SIGKILL)
    cluster.run_command("local", "stop", *other_names)
    erase_etcd(cluster)
    cluster.run_command("local", "start", *other_names, "--binary", get_release_binary(4))
    cluster.start_processes(holder_name)
    cluster.run_command("recover")
    assert cluster.get_api().get_timeline("S1")["events"] == EVENTS


def leave_refused_erasure_on_4_0(cluster):
    """Return the name of the node of 4.0 whose quarantine has it."""
    cluster.bring_up("--shards", 1)
    holder_name, _ = write_around_refused_erasure(cluster, signal.SIGKILL)
    cluster.run_command("local", "start", holder_name, "--binary", get_release_binary(4))
    cluster.wait_until_healthy()
    wait_until(lambda: list_entries(cluster), "a quarantine entry")
    return holder_name


def upgrade_node(cluster, name):
    cluster.run_command("local", "stop", name)
    cluster.run_command("local", "start", name, "--binary", BINARY_PATH)


def assert_recovery_needs_upgrade(cluster, holder_name):
    error = cluster.run_command("recover", expected_exit_code=1).stderr
    assert f"would delete later events: {holder_name};" in error
    upgrade_node(cluster, holder_name)
    cluster.run_command("recover")
    assert cluster.get_api().get_timeline("S1")["events"] == EVENTS


@pytest.mark.parametrize("state", ["running", "restarted", "replaced"])
def test_holder_of_4_0_stores_no_refused_erasure(new_cluster, state):
    cluster = new_cluster
    holder_name = leave_refused_erasure_on_4_0(cluster)
    if state == "replaced":
        new_name = add_node_beside(cluster, holder_name)
        run_operation(cluster, "node", "replace", holder_name, new_name)
    if state == "restarted":
        cluster.kill_processes(holder_name)
    erase_etcd(cluster)
    if state == "restarted":
        cluster.start_processes(holder_name)
    assert_recovery_needs_upgrade(cluster, holder_name)


def test_holder_of_4_0_stores_no_erasure_that_it_has_seen_fail(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1, "--binary", get_release_binary(4))
    holder_name, other_names = write_around_refused_erasure(cluster, signal.SIGSTOP)
    cluster.send_signal(signal.SIGCONT, holder_name)
    wait_until(lambda: list_entries(cluster), "a quarantine entry")
    for name in other_names:
        cluster.wait_until_healthy()
        upgrade_node(cluster, name)
    cluster.wait_until_healthy()
    erase_etcd(cluster)
    assert_recovery_needs_upgrade(cluster, holder_name)


def test_quarantine_restore_refuses_an_erasure_on_a_holder_of_4_0(new_cluster):
    cluster = new_cluster
    holder_name = leave_refused_erasure_on_4_0(cluster)
    api = cluster.get_api()
    result = cluster.run_command("quarantine", "restore", expected_exit_code=None)
    assert api.get_timeline("S1")["events"] == EVENTS
    assert result.returncode == 1
    assert "upgrade this node" in result.stderr
    upgrade_node(cluster, holder_name)
    cluster.wait_until_healthy()
    assert "Skipped 1 erasure" in cluster.run_command("quarantine", "restore").stdout
    assert api.get_timeline("S1")["events"] == EVENTS


def leave_refused_events_on_4_0(cluster):
    """Return the name of the node of 4.0 whose quarantine has EVENTS, and another node's API."""
    cluster.bring_up("--shards", 1)
    erase_shipments(cluster.get_api(), ["OTHER"], to=TO_TIME)
    time.sleep(2)  # The replicas journal it.
    holder_name = get_writer_name(cluster)
    other_names = sorted({*NODE_NAMES} - {holder_name})
    with cluster.pause_processes(*other_names):
        cluster.get_api(holder_name).post_events(EVENTS).parse_error(503)
        cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes(*other_names)
    api = cluster.get_api(other_names[0])
    api.save_events(make_batch(1))
    cluster.run_command("local", "start", holder_name, "--binary", get_release_binary(4))
    cluster.wait_until_healthy()
    wait_until(lambda: list_entries(cluster), "a quarantine entry")
    return holder_name, api


def test_recover_does_not_inspect_a_large_quarantine_of_4_0(new_cluster):
    holder_name, _ = leave_refused_events_on_4_0(new_cluster)
    entry = list_entries(new_cluster)[0]
    path, id_prefix = Path(entry["path"]), entry["id"].rsplit("-", 1)[0]
    for index in range(100, 2100):
        shutil.copy(path, path.with_name(path.name.replace(entry["id"], f"{id_prefix}-{index}")))
    erase_etcd(new_cluster)
    assert_recovery_needs_upgrade(new_cluster, holder_name)


def test_holder_of_4_0_restores_a_refused_event_beside_a_committed_erasure(new_cluster):
    cluster = new_cluster
    _, api = leave_refused_events_on_4_0(cluster)
    cluster.run_command("quarantine", "restore")
    assert api.get_timeline("S1")["events"] == EVENTS
    erase_etcd(cluster)
    cluster.run_command("recover")
    assert api.get_timeline("S1")["events"] == EVENTS
