"""The counts of a restore that is cancelled or interrupted are exact, or say that they are not."""

import json

import pytest

from harness.cluster import reserve_cluster
from harness.commands import run_waybill_json
from harness.events import make_batch
from harness.mock_server import format_response, serve_responses
from harness.operations import (
    cancel_operation,
    run_operation,
    set_settings,
    submit_operation,
    wait_for_operation,
)
from harness.waiting import wait_until

EVENTS = make_batch(6000, description="x" * 1000)


@pytest.fixture(scope="module")
def backup_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("restore_counts")
    with reserve_cluster(directory / "source") as source:
        source.bring_up("--shards", 1)
        source.get_api().save_events(EVENTS)
        run_operation(source, "backup", directory / "backups")
    return directory / "backups"


# A restore attaches whole parts unless the cluster has an event of their times.
OTHER_EVENTS = [EVENTS[index] | {"status": "other"} for index in (0, -1)]


def start_slow_restore(cluster, directory, stored_events=OTHER_EVENTS):
    """Return the operation's id once it has inserted an event."""
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    api.save_events(stored_events)
    set_settings(cluster, min_transfer_rate="256KiB/s", max_transfer_rate="256KiB/s")
    operation_id = submit_operation(cluster, "restore", directory)
    wait_until(lambda: api.count_events() > len(stored_events), "a restored event")
    return operation_id


def restart_nodes(cluster):
    cluster.kill_processes(*cluster.list_processes("node"))
    cluster.start_processes(*cluster.list_processes("node"))
    cluster.wait_until_healthy()


def test_cancelled_restore_counts_every_inserted_event(new_cluster, backup_directory):
    operation_id = start_slow_restore(new_cluster, backup_directory)
    counts = cancel_operation(new_cluster, operation_id)["restore"]
    restored_count = new_cluster.get_api().count_events() - len(OTHER_EVENTS)
    assert counts["inserted"] == restored_count < len(EVENTS)
    assert "has_uncounted_events" not in counts


def test_restore_that_is_cancelled_after_a_crash_declares_its_count_a_lower_bound(
    new_cluster, backup_directory
):
    operation_id = start_slow_restore(new_cluster, backup_directory)
    restart_nodes(new_cluster)
    counts = cancel_operation(new_cluster, operation_id)["restore"]
    assert counts["has_uncounted_events"]
    assert counts["inserted"] <= new_cluster.get_api().count_events() - len(OTHER_EVENTS)


def test_resumed_restore_declares_the_duplicates_that_it_may_have_inserted(
    new_cluster, backup_directory
):
    operation_id = start_slow_restore(new_cluster, backup_directory, EVENTS[::10])
    restart_nodes(new_cluster)
    set_settings(new_cluster, max_transfer_rate="100MiB/s")
    counts = wait_for_operation(new_cluster, operation_id)["restore"]
    new_count = len(EVENTS) - len(EVENTS[::10])
    assert counts["inserted"] + counts["duplicates"] == len(EVENTS)
    assert counts["inserted"] <= new_count <= counts["inserted"] + counts["uncertain_duplicates"]

    counts = run_operation(new_cluster, "restore", backup_directory)["restore"]
    assert counts["duplicates"] == len(EVENTS) and "uncertain_duplicates" not in counts


@pytest.mark.parametrize(
    ("first_status_code", "first_run", "expected_count"),
    [(200, "b", 2), (200, "a", 5), (503, "a", 5)],
    ids=["one run", "restarted job", "lost response"],
)
def test_quarantine_restore_declares_the_duplicates_of_a_restarted_job(
    first_status_code, first_run, expected_count
):
    counts = {
        "inserted": 1,
        "duplicates": 5,
        "uncertain_duplicates": 2,
        "unreadable_is_exact": True,
    }
    responses = [
        format_response(json.dumps({"entries": [{"id": "entry", "node": "node-0"}]})),
        format_response(json.dumps({"finished": False, "run": first_run}), first_status_code),
        format_response(json.dumps({"finished": True, "run": "b"} | counts)),
    ]
    with serve_responses(lambda _target, _body: responses.pop(0)) as url:
        report = run_waybill_json("quarantine", "restore", "entry", "--endpoint", url)
    assert report["uncertain_duplicates"] == expected_count
