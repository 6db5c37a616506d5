"""An erasure that may never have committed is repeated only if that removes no later event."""

import json
import os
import shutil
import signal
import time

import pytest

from harness.clocks import WRONG_CLOCK_PATH
from harness.disk_faults import copy_directory, list_part_files, list_segment_files
from harness.erasure import erase_shipments
from harness.etcd import erase_etcd
from harness.events import make_batch, make_event
from harness.operations import list_shard_ids, run_operation
from harness.single_shard import NODE_NAMES, list_entries, merge_insert_parts, save_merged_part
from harness.waiting import wait_until
from test_erasure_evidence import quarantine_refused_erasure

TO_TIME = "2026-04-01T00:00:00Z"
EVENTS = [make_event("S1", index) for index in range(10)]
ERASE_REQUEST = (
    "POST",
    "/v1/shipments/erase",
    json.dumps({"shipment_ids": ["S1"], "to": TO_TIME}),
    {"Content-Type": "application/json"},
)


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def get_writer_name(cluster):
    return cluster.get_status()["shards"][0]["writer"]


def make_clock_environment(offset_seconds):
    return {"LD_PRELOAD": WRONG_CLOCK_PATH, "WAYBILL_CLOCK_OFFSET_SECONDS": offset_seconds}


def signal_processes(pids, signal_number):
    """Unlike Cluster.send_signal, add no latency for a lookup of the pids."""
    for pid in pids:
        os.kill(pid, signal_number)


def crash_processes(cluster, pids):
    """Kill them before a merge takes the last insert parts, or a journal has their commits."""
    signal_processes(pids.values(), signal.SIGSTOP)
    cluster.kill_processes(*pids)


def write_around_refused_erasure(cluster, writer_signal, should_crash=False, environment=None):
    """Return the former writer, which has got writer_signal, and the other nodes.

    With should_crash, every process is killed before the last commit reaches a journal.
    environment is that of one of the other nodes after the refusal.
    """
    cluster.get_api().save_events(EVENTS[:5])
    writer_name = get_writer_name(cluster)
    other_names = sorted({*NODE_NAMES} - {writer_name})
    with cluster.pause_processes(*other_names):
        cluster.get_api(writer_name).send_request(*ERASE_REQUEST).parse_error(503)
        if writer_signal == signal.SIGKILL:
            cluster.kill_processes(*NODE_NAMES)
        else:
            cluster.send_signal(writer_signal, writer_name)
            cluster.kill_processes(*other_names)
    if environment:
        time.sleep(5)  # The coordinator forgets the former writer's clock.
        cluster.run_command("local", "start", other_names[1], environment=environment)
    cluster.start_processes(*other_names[: 1 if environment else 2])
    api, pids = cluster.get_api(other_names[0]), cluster.get_pids()
    if environment:
        time.sleep(3)  # The nodes learn that their clocks disagree.
    api.save_events(EVENTS[5:])
    if should_crash:
        crash_processes(cluster, pids)
    return writer_name, other_names


def recover_from_crash(cluster, absent_names=()):
    erase_etcd(cluster)
    names = cluster.list_processes().keys() - cluster.get_pids().keys()
    cluster.start_processes(*names - {*absent_names})
    return cluster.run_command("recover", *["--allow-absent"] * bool(absent_names)).stdout


def erase_after_refused_events(cluster):
    """Crash after an erasure from a slow clock. Return its holders."""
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
    return other_names


@pytest.mark.soak
def test_rollback_hides_no_event_that_followed_a_refused_erasure(cluster, tmp_path):
    """The later events have far lower commit versions than the erasure."""
    cluster.get_api().save_events(EVENTS[:5])
    directories = {name: cluster.get_data_directory(name) for name in cluster.list_processes()}
    cluster.run_command("local", "down")
    for name, directory in directories.items():
        copy_directory(directory, tmp_path / name)
    cluster.bring_up()
    for _ in range(400):
        cluster.get_api().save_events(make_batch(1))
    time.sleep(2)  # The replicas journal them.
    writer_name = get_writer_name(cluster)
    other_names = sorted({*NODE_NAMES} - {writer_name})
    with cluster.pause_processes(*other_names):
        cluster.get_api(writer_name).send_request(*ERASE_REQUEST).parse_error(503)
        cluster.kill_processes(*directories)
    del directories[writer_name]
    for name, directory in directories.items():
        copy_directory(tmp_path / name, directory)
    time.sleep(5)
    cluster.start_processes(*directories)
    api = cluster.get_api(other_names[0])
    api.save_events(EVENTS[5:])
    erase_etcd(cluster)
    cluster.start_processes(writer_name)
    cluster.run_command("recover")
    assert api.get_timeline("S1")["events"] == EVENTS


def test_recover_reports_an_erasure_that_it_omits_beside_a_slow_clock(cluster):
    other_names = erase_after_refused_events(cluster)
    output = recover_from_crash(cluster, other_names[1:])
    timeline = cluster.get_api(other_names[0]).get_timeline("S1")["events"]
    assert ("Omitted 1 erasure" in output) == bool(timeline)


def test_restart_of_the_cluster_commits_no_refused_erasure(cluster):
    _, other_names = write_around_refused_erasure(cluster, signal.SIGKILL)
    cluster.run_command("local", "down")
    cluster.start_processes(*cluster.list_processes().keys() - {other_names[1]})
    api = cluster.get_api(other_names[0])
    api.save_events(make_batch(1))
    assert api.get_timeline("S1")["events"] == EVENTS


@pytest.mark.parametrize("is_etcd_lost", [pytest.param(False, marks=pytest.mark.soak), True])
def test_wrong_clock_hides_no_event_that_followed_a_refused_erasure(cluster, is_etcd_lost):
    environment = make_clock_environment(120)
    _, other_names = write_around_refused_erasure(cluster, signal.SIGKILL, environment=environment)
    cluster.run_command("local", "down")
    if is_etcd_lost:
        recover_from_crash(cluster)
    else:
        cluster.start_processes(*cluster.list_processes().keys() - {other_names[1]})
    api = cluster.get_api(other_names[0])
    api.save_events(make_batch(1))
    assert api.get_timeline("S1")["events"] == EVENTS


@pytest.mark.parametrize("absent_count", [0, 1])
def test_recover_inserts_acknowledged_events_before_a_refused_erasure(cluster, absent_count):
    _, other_names = write_around_refused_erasure(cluster, signal.SIGKILL, should_crash=True)
    recover_from_crash(cluster, other_names[1 : 1 + absent_count])
    assert cluster.get_api(other_names[0]).get_timeline("S1")["events"] == EVENTS


def test_recover_gives_an_event_the_order_of_its_acknowledged_attempt(cluster):
    events = [make_event("S1", 0, event_id=str(index)) for index in range(3)]
    cluster.get_api().save_events(make_batch(1))
    cluster.wait_until_healthy()
    writer_name = get_writer_name(cluster)
    other_names = sorted({*NODE_NAMES} - {writer_name})
    with cluster.pause_processes(*other_names):
        cluster.get_api(writer_name).post_events(events[2:]).parse_error(503)
        cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes(*other_names)
    api, pids = cluster.get_api(other_names[0]), cluster.get_pids()
    for event in events:
        api.save_events([event])
    crash_processes(cluster, pids)
    recover_from_crash(cluster)
    cluster.wait_until_healthy()
    assert api.get_timeline("S1")["events"] == events


@pytest.mark.soak
def test_quarantine_restore_after_a_split_commits_no_refused_erasure(cluster):
    writer_name, other_names = write_around_refused_erasure(cluster, signal.SIGSTOP)
    api = cluster.get_api(other_names[0])
    for _ in range(1500):
        api.save_events(make_batch(1))
    run_operation(cluster, "shard", "split", *list_shard_ids(cluster))
    cluster.send_signal(signal.SIGCONT, writer_name)
    cluster.wait_until_healthy()
    wait_until(lambda: list_entries(cluster), "a quarantine entry")
    assert "Skipped 1 erasure" in cluster.run_command("quarantine", "restore").stdout
    assert api.get_timeline("S1")["events"] == EVENTS


def lose_the_erasure(cluster):
    """Return the id of its part, once accept-loss offers to remove that."""
    part_id = min(
        part["id"] for part in cluster.list_parts(0) if part["rows"] == 1 and part["level"]
    )
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name in NODE_NAMES:
        directory = cluster.get_data_directory(name)
        for path in list_part_files(directory):
            if part_id in path.name:
                path.unlink()
        for path in list_segment_files(directory):  # They may still have the merge's inputs.
            path.unlink()
    cluster.start_processes(*NODE_NAMES)
    command = "accept-loss", "--shard=1", "--dry-run"
    wait_until(
        lambda: part_id in cluster.run_command(*command, expected_exit_code=None).stdout,
        "the report of the lost part",
    )
    return part_id


def interrupt_accept_loss_by_recover(cluster, part_id):
    # The first request of the command removes the part, and only the later ones salvage it.
    body = {"shard": 1, "parts": [part_id], "confirm": True}
    cluster.get_api().run_query("/v1/parts/accept-loss", body).parse_json(200)
    wait_until(
        lambda: all(part_id not in json.dumps(cluster.list_parts(0, name)) for name in NODE_NAMES),
        "the removal of the part",
    )
    erase_etcd(cluster)
    cluster.run_command("recover")


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_accept_loss_salvages_an_erasure_from_its_refused_attempt(cluster, is_interrupted):
    api = cluster.get_api()
    api.save_events(EVENTS)
    quarantine_refused_erasure(cluster, "S1")
    assert "Skipped 1 erasure" in cluster.run_command("quarantine", "restore").stdout
    assert api.get_timeline("S1")["events"] == EVENTS
    erase_shipments(api, ["S1"], to=TO_TIME)
    merge_insert_parts(cluster, lambda: make_batch(2))
    part_id = lose_the_erasure(cluster)
    if is_interrupted:
        interrupt_accept_loss_by_recover(cluster, part_id)
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    assert api.save_events(EVENTS).get("erased") == len(EVENTS)


def test_accepted_loss_revives_no_later_refused_erasure(cluster):
    api = cluster.get_api()
    erase_shipments(api, ["OTHER"], to=TO_TIME)
    merge_insert_parts(cluster, lambda: make_batch(2))
    lose_the_erasure(cluster)
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    cluster.wait_until_healthy()
    api.save_events(EVENTS)
    quarantine_refused_erasure(cluster, "S1")
    api.save_events(EVENTS)
    assert api.get_timeline("S1")["events"] == EVENTS
    erase_etcd(cluster)
    cluster.run_command("recover")
    assert api.get_timeline("S1")["events"] == EVENTS


@pytest.mark.soak
def test_accept_loss_salvages_an_erasure_from_a_decided_entry(cluster, tmp_path):
    api = cluster.get_api()
    save_merged_part(cluster, event_count=10)
    journal_directory = cluster.get_data_directory("node-2") / "manifests"
    shutil.copytree(journal_directory, tmp_path / "journals")
    with cluster.pause_processes("node-1"):  # So node-2 is a holder.
        erase_shipments(api, ["S1"])
        cluster.kill_processes("node-2")
    shutil.copytree(tmp_path / "journals", journal_directory, dirs_exist_ok=True)
    for _ in range(8500):  # More than the edits that a coordinator retains.
        api.save_events(make_batch(1))
    merge_insert_parts(cluster, lambda: make_batch(1))
    cluster.start_processes("node-2")
    cluster.wait_until_healthy()
    api.save_events(make_batch(1))
    wait_until(lambda: list_entries(cluster), "a quarantine entry")
    lose_the_erasure(cluster)
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    assert api.save_events([make_event("S1")]).get("erased") == 1
