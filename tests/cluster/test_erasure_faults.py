"""No old copy brings an erased event back, and no other event is touched."""

import json
import shutil

import pytest

from harness.backups import get_failure, list_stored_parts
from harness.cluster import reserve_cluster
from harness.commands import run_waybill
from harness.disk_faults import flip_bit, list_part_files, list_segment_files
from harness.erasure import erase_shipments, list_files_with, make_secret_events, retract_events
from harness.etcd import erase_etcd
from harness.events import sort_events
from harness.operations import run_operation
from harness.retention import save_merged_events
from harness.single_shard import NODE_NAMES, list_entries
from harness.snapshots import quarantine_parts
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release
from harness.waiting import wait_until


class Events:
    """Saves the events of two shipments in one merged part."""

    def __init__(self, cluster):
        self.shipment, other_events = make_secret_events(10), make_secret_events(10)
        self.retracted, self.kept = other_events[:3], other_events[3:]
        self.erased = self.shipment + self.retracted
        self.shipment_id = self.shipment[0]["shipment_id"]
        save_merged_events(cluster, self.erased + self.kept)

    def erase(self, api):
        erase_shipments(api, [self.shipment_id])
        retract_events(api, self.retracted)

    def assert_erased(self, api):
        assert api.export_events() == self.kept
        assert api.save_events(self.erased)["erased"] == len(self.erased)


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def test_wait_names_an_absent_node_whose_disk_then_returns_nothing(cluster):
    events = Events(cluster)
    cluster.run_command("verify")
    cluster.kill_processes("node-2")
    events.erase(cluster.get_api())
    command = ["erase", events.shipment_id, "--wait"]
    assert "node-2" in cluster.run_command(*command, expected_exit_code=1).stderr
    assert not list_files_with(cluster.get_data_directory("node-0"), events.erased)
    cluster.start_processes("node-2")
    events.assert_erased(cluster.get_api("node-2"))
    cluster.run_command(*command)
    assert not list_files_with(cluster.directory, events.erased)


def test_erasures_outlive_a_split_a_restart_and_a_recovery(cluster):
    events = Events(cluster)
    events.erase(cluster.get_api())
    run_operation(cluster, "shard", "split", 1)
    events.assert_erased(cluster.get_api())
    cluster.run_command("local", "down")
    cluster.bring_up()
    events.assert_erased(cluster.get_api())
    erase_etcd(cluster)
    cluster.run_command("recover")
    events.assert_erased(cluster.get_api())


def test_quarantine_returns_no_erased_event_and_loses_only_their_bytes(cluster, tmp_path):
    events = Events(cluster)
    run_operation(cluster, "backup", tmp_path / "backups")
    [path] = list_stored_parts(tmp_path / "backups").values()
    events.erase(cluster.get_api())
    quarantine_parts(cluster, [path])
    cluster.run_command("quarantine", "restore")
    events.assert_erased(cluster.get_api())

    damaged_path = cluster.get_data_directory("node-1") / "quarantine" / "damaged.data"
    flip_bit(shutil.copy(path, damaged_path), 100)
    command = ["erase", events.shipment_id, "--wait"]
    error = cluster.run_command(*command, expected_exit_code=1).stderr
    assert "node-1: quarantine entry damaged: cannot be decoded" in error
    assert list_files_with(cluster.directory, events.erased) == [damaged_path]
    quarantine_directory = cluster.get_data_directory("node-0") / "quarantine"
    assert all(list_files_with(quarantine_directory, [event]) for event in events.kept)
    cluster.run_command("quarantine", "purge", "--node=node-1", "--all", "--allow-data-loss")
    cluster.run_command(*command)

    quarantine_parts(cluster, [path])
    cluster.run_command("quarantine", "purge", "--all")  # An erased event is not a missing one.
    wait_until(lambda: not list_entries(cluster), "an empty quarantine")


def test_restore_of_an_older_backup_applies_the_erasures_of_a_deleted_one(cluster, tmp_path):
    events, directory = Events(cluster), tmp_path / "backups"
    run_operation(cluster, "backup", directory)
    events.erase(cluster.get_api())
    name = run_operation(cluster, "backup", directory)["backup"]["name"]
    run_waybill("backup", "delete", directory, name, "--yes")
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 2)
        api = target.get_api()
        own_events = [events.shipment[0], events.retracted[0]]
        api.save_events(own_events)
        counts = run_operation(target, "restore", directory)["restore"]
        assert (counts["inserted"], counts["duplicates"]) == (len(events.kept), len(events.erased))
        assert sort_events(api.export_events()) == sort_events(events.kept + own_events)
        assert api.save_events(events.retracted)["erased"] == len(events.retracted) - 1
        assert not list_files_with(target.directory, events.shipment[1:] + events.retracted[1:])


def test_restore_keeps_the_erasures_and_refuses_a_damaged_record_of_them(cluster, tmp_path):
    events, directory = Events(cluster), tmp_path / "backups"
    events.erase(cluster.get_api())
    for _ in range(2):
        run_operation(cluster, "backup", directory)
    [path] = (directory / "erasures").iterdir()
    flip_bit(path, 40)
    result = run_waybill("backup", "verify", directory, expected_exit_code=1)
    assert path.name in result.stdout + result.stderr
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        assert path.name in get_failure(target, "restore", directory)
        path.unlink()
        assert path.name in get_failure(target, "restore", directory)
        path.with_name(path.name + ".lost").touch()  # The backup's own parts have them too.
        run_operation(target, "restore", directory)
        events.assert_erased(target.get_api())


def test_restore_beside_erasures_waits_for_the_finalize(new_cluster, tmp_path):
    source, directory = new_cluster, tmp_path / "backups"
    start_previous_release(source, "--shards", 1)
    events = Events(source)
    replace_binary(source)
    old_name = run_operation(source, "backup", directory)["backup"]["name"]
    finalize_upgrade(source)
    events.erase(source.get_api())
    run_operation(source, "backup", directory)
    with reserve_cluster(tmp_path / "target") as target:
        start_previous_release(target, "--shards", 1)
        replace_binary(target)
        # The older backup has the erased events, in a format that cluster version 3 stores.
        for names in [], [old_name]:
            assert "finalize" in get_failure(target, "restore", directory, *names)
        assert target.get_api().export_events() == []
        finalize_upgrade(target)
        run_operation(target, "restore", directory, old_name)
        events.assert_erased(target.get_api())
        assert not list_files_with(target.directory, events.erased)


def test_restore_stores_no_event_that_its_target_has_erased(cluster, tmp_path):
    events, directory = Events(cluster), tmp_path / "backups"
    run_operation(cluster, "backup", directory)
    with reserve_cluster(tmp_path / "target") as target:
        target.bring_up("--shards", 1)
        events.erase(target.get_api())
        counts = run_operation(target, "restore", directory)["restore"]
        assert (counts["inserted"], counts["duplicates"]) == (len(events.kept), len(events.erased))
        events.assert_erased(target.get_api())
        assert not list_files_with(target.directory, events.erased)


def test_accept_loss_names_a_lost_erasure(cluster):
    Events(cluster).erase(cluster.get_api())
    cluster.run_command("local", "stop", *NODE_NAMES)
    for directory in map(cluster.get_data_directory, NODE_NAMES):
        for path in [*list_part_files(directory), *list_segment_files(directory)]:
            path.unlink()
    cluster.start_processes(*NODE_NAMES)
    command = ["accept-loss", "--shard", 1, "--json"]
    wait_until(
        lambda: cluster.run_command(*command, "--dry-run", expected_exit_code=None).returncode == 0,
        "a plan",
    )
    for flag in "--dry-run", "--yes":
        result = cluster.run_command(*command, flag)
        parts = [part for part in json.loads(result.stdout)["parts"] if part.get("has_erasures")]
        assert parts
        assert all(f"part {part['id']} has erasures" in result.stderr for part in parts)
