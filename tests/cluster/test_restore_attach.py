"""A restore attaches the parts of a backup where the cluster has no events of their times."""

import os

import pytest

from harness.backups import list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import run_waybill_json
from harness.disk_faults import flip_bit
from harness.events import make_event, make_shipment_id
from harness.operations import (
    cancel_operation,
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.retention import save_merged_events
from harness.waiting import wait_until

TIES = [make_event("ties", status=f"step-{index}") for index in range(30)]


@pytest.fixture(scope="module")
def backup(tmp_path_factory):
    """The directory of a backup with one shard, and its number of events."""
    root = tmp_path_factory.mktemp("attach")
    with reserve_cluster(root / "source") as source:
        source.bring_up("--shards", 1)
        source.get_api().save_events(TIES)
        save_bulk_events(source)
        return root / "backups", run_operation(source, "backup", root / "backups")["backup"][
            "events"
        ]


def read_ties(cluster):
    return cluster.get_api().get_timeline("ties", consistency="strong")["events"]


@pytest.mark.parametrize("shard_count", [1, 2])
def test_restore_into_an_empty_cluster_inserts_no_row(new_cluster, backup, shard_count):
    cluster, (directory, event_count) = new_cluster, backup
    cluster.bring_up("--shards", shard_count)
    assert run_operation(cluster, "restore", directory)["restore"]["inserted"] == event_count
    parts = [part for index in range(shard_count) for part in cluster.list_parts(index)]
    assert min(part["level"] for part in parts) >= 2
    assert sum(part["rows"] for part in parts) == cluster.get_api().count_events() == event_count
    cluster.run_command("verify")

    last_tie = make_event("ties", status="last")
    assert cluster.get_api().save_events([*TIES, last_tie])["inserted"] == 1
    assert read_ties(cluster) == [*TIES, last_tie]
    assert run_operation(cluster, "restore", directory)["restore"]["duplicates"] == event_count


def test_attached_parts_lack_the_events_that_the_cluster_has_erased(new_cluster, backup):
    cluster, (directory, event_count) = new_cluster, backup
    cluster.bring_up("--shards", 1)
    cluster.run_command("erase", "ties", "--wait")
    counts = run_operation(cluster, "restore", directory)["restore"]
    assert (counts["inserted"], counts["duplicates"]) == (event_count - len(TIES), len(TIES))
    attached_parts = [part for part in cluster.list_parts(0) if part["level"] >= 2]
    assert sum(part["rows"] for part in attached_parts) == counts["inserted"]


def list_staged_files(cluster):
    names = cluster.list_processes("node")
    return [path for name in names for path in cluster.get_data_directory(name).glob("staging/*")]


def test_erasure_during_a_download_leaves_no_attached_row(new_cluster, backup):
    cluster, (directory, event_count) = new_cluster, backup
    cluster.bring_up("--shards", 1)
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "restore", directory)
        wait_until(lambda: list_staged_files(cluster), "a staged part")
        cluster.run_command("erase", "ties", "--wait")
    counts = wait_for_operation(cluster, operation_id)["restore"]
    assert (counts["inserted"], counts["duplicates"]) == (event_count - len(TIES), len(TIES))


def test_cancelled_attach_has_exact_counts_and_leaves_no_file(new_cluster, backup):
    cluster, (directory, event_count) = new_cluster, backup
    cluster.bring_up("--shards", 1)
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "restore", directory)
        wait_until(lambda: list_staged_files(cluster), "a staged part")
        counts = cancel_operation(cluster, operation_id)["restore"]
    assert counts["inserted"] == cluster.get_api().count_events() < event_count
    assert "has_uncounted_events" not in counts
    wait_until(lambda: not list_staged_files(cluster), "the removal of the staged files")


def test_backup_skips_a_large_reused_part_only_on_request(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    cluster.bring_up("--shards", 1)
    events = [
        make_event(make_shipment_id(), description=os.urandom(8000).hex()) for _ in range(2600)
    ]
    save_merged_events(cluster, events)
    run_operation(cluster, "backup", directory)
    path = max(list_stored_parts(directory).values(), key=lambda path: path.stat().st_size)
    flip_bit(path, path.stat().st_size // 2)
    counts = run_operation(cluster, "backup", directory, "--no-verify-all")["backup"]
    assert counts["verified_bytes"] <= 16 << 20 < counts["reused_bytes"]
    for flags in [], ["--verify-all"]:
        assert run_operation(cluster, "backup", directory, *flags)["backup"]["repaired_parts"] == 1
        assert run_waybill_json("backup", "verify", directory)["ok"]
        flip_bit(path, path.stat().st_size // 2)
