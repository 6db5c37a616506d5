"""An erasure is dropped, omitted or taken as absent only on evidence."""

import itertools
import json
import time

import pytest

from harness.backups import get_failure, list_backup_names
from harness.cluster import reserve_cluster
from harness.commands import run_waybill
from harness.disk_faults import describe_directory, flip_bit, list_segment_files, truncate_file
from harness.erasure import erase_shipments, make_secret_events, retract_events
from harness.etcd import erase_etcd
from harness.events import TIME_FORMAT, make_batch
from harness.known_issues import expect_known_issue, mark_known_issue
from harness.operations import add_node_beside, run_operation, submit_operation, wait_for_operation
from harness.releases import get_previous_binary
from harness.retention import DAY, get_current_time, make_aged_events, save_merged_events
from harness.single_shard import NODE_NAMES, list_entries, merge_insert_parts
from harness.small_disks import fill_disk, reserve_cluster_with_small_disks
from harness.upgrades import (
    finalize_upgrade,
    replace_binary,
    restart_processes,
    start_previous_release,
)
from harness.waiting import wait_until
from test_full_disk import SKIP_REASON
from test_last_copies import lose_parts, wait_for_lost_part
from test_salvage import save_damaged_part


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


@pytest.fixture
def target(tmp_path):
    with reserve_cluster(tmp_path / "target") as target:
        yield target


def test_erasure_of_expired_times_reaches_the_feed_and_the_backups(cluster, target, tmp_path):
    api, directory = cluster.get_api(), tmp_path / "backups"
    erased_event, mirrored_event, kept_event = events = make_aged_events(3, 60 * DAY)
    api.save_events(events)
    name = run_operation(cluster, "backup", directory)["backup"]["name"]
    cluster.run_command("retention", "set", "30d", "--yes")
    to_time = (get_current_time() - 45 * DAY).strftime(TIME_FORMAT)
    erase_shipments(api, [erased_event["shipment_id"]], to=to_time)
    change = {"type": "erase", "shipment_id": mirrored_event["shipment_id"], "to": to_time}
    api.run_query("/v1/changes", {"changes": [change]}).parse_json()
    merge_insert_parts(cluster, lambda: make_aged_events(1, DAY))

    changes = api.get_response("/v1/changes", start="oldest").parse_json()["changes"]
    assert [change["type"] for change in changes].count("erase") == 2
    run_operation(cluster, "backup", directory)
    target.bring_up("--shards", 1)
    run_operation(target, "restore", directory, name)
    assert [event["shipment_id"] for event in target.get_api().export_events()] == [
        kept_event["shipment_id"]
    ]


def test_only_a_restored_cluster_records_erasures_in_another_directory(cluster, target, tmp_path):
    directory = tmp_path / "backups"
    erased_events, kept_events = make_secret_events(2), make_secret_events(2)
    cluster.get_api().save_events(erased_events + kept_events)
    name = run_operation(cluster, "backup", directory)["backup"]["name"]
    target.bring_up("--shards", 2)
    erase_shipments(target.get_api(), [erased_events[0]["shipment_id"]])

    def assert_backup_is_refused():
        contents = describe_directory(directory)
        assert "and this is cluster" in get_failure(target, "backup", directory)
        assert describe_directory(directory) == contents

    run_operation(target, "restore", directory, "--shipment", kept_events[0]["shipment_id"])
    assert_backup_is_refused()

    result = target.run_command("restore", directory, "--wait")
    assert "has recorded the erasures until 20" in result.stdout
    assert "omitted 2 events as erased" in result.stdout
    target.run_command("local", "down")
    target.bring_up()
    assert "erasures are now recorded" in get_failure(target, "backup", directory)
    assert list_backup_names(directory) == [name]
    with reserve_cluster(tmp_path / "third") as third:
        third.bring_up("--shards", 1)
        assert run_operation(third, "restore", directory)["restore"]["erased"] == 2
        assert third.get_api().export_events() == kept_events

        # The source still has those events, so no restore may omit them once it shows itself.
        assert "has been in use since" in get_failure(cluster, "restore", directory)
        assert "erasures that this cluster lacks" in get_failure(cluster, "backup", directory)
        assert "has been in use since" in get_failure(third, "restore", directory)
        result = run_waybill("backup", "verify", directory, expected_exit_code=1)
        assert "has been in use since" in result.stderr
    for path in list((directory / "erasures").glob("*.erasures")):
        path.rename(f"{path}.lost")
    assert run_operation(cluster, "restore", directory)["restore"]["duplicates"] == 4
    run_operation(cluster, "backup", directory)
    assert_backup_is_refused()


def test_restore_beside_a_node_of_release_3_returns_no_erased_event(new_cluster, target, tmp_path):
    source, directory = new_cluster, tmp_path / "backups"
    start_previous_release(source, "--shards", 1)
    events = make_secret_events(2)
    source.get_api().save_events(events)
    name = run_operation(source, "backup", directory)["backup"]["name"]
    replace_binary(source)
    finalize_upgrade(source)
    erase_shipments(source.get_api(), [events[0]["shipment_id"]])
    run_operation(source, "backup", directory)
    start_previous_release(target, "--shards", 1)
    replace_binary(target)
    # A restore prefers the last replica.
    restart_processes(target, get_previous_binary(), target.list_replica_nodes(0)[-1])
    target.wait_until_healthy()
    assert "finalize" in get_failure(target, "restore", directory, name)
    assert target.get_api().export_events() == []


def test_count_is_uncertain_while_a_part_with_erasures_is_lost(cluster):
    events = make_secret_events(1)
    retract_events(cluster.get_api(), events)
    lose_parts(cluster, NODE_NAMES)
    counts = cluster.get_api().save_events(events)
    assert (counts["inserted"], counts["duplicates"], counts["uncertain_duplicates"]) == (0, 1, 1)
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    wait_until(lambda: cluster.get_api().save_events(make_batch(1))["inserted"], "an exact count")


def lose_erasures(cluster):
    """Truncate every copy of the parts with erasures, and return the events that are not erased."""
    api = cluster.get_api()
    erased_events, kept_events = make_secret_events(3), make_secret_events(3)
    # Its tier is higher than that of the erasures, so no merge applies them.
    save_merged_events(cluster, erased_events + kept_events + make_batch(2000))
    old_ids = {part["id"] for part in cluster.list_parts(0)}
    erase_shipments(api, [erased_events[0]["shipment_id"]])
    retract_events(api, kept_events[:1])
    merge_insert_parts(cluster, lambda: make_batch(1))
    lost_ids = {part["id"] for part in cluster.list_parts(0)} - old_ids
    paths = [
        cluster.get_data_directory(name) / f"parts/{part_id}.part"
        for name, part_id in itertools.product(NODE_NAMES, lost_ids)
    ]
    wait_until(lambda: all(path.exists() for path in paths), "every copy")
    # A running node could heal its copy from one that is still intact.
    with cluster.pause_processes(*NODE_NAMES):
        for path in paths:
            truncate_file(path, 0)
    cluster.run_command("verify", expected_exit_code=1)
    return kept_events[1:]


def accept_lost_erasures(cluster):
    """Return the remaining events of the shipments of lose_erasures."""
    wait_for_lost_part(cluster)
    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert any(part.get("has_erasures") for part in report["parts"])
    assert report["lost_erasures"] >= 2
    return [event for event in cluster.get_api().export_events() if "description" in event]


def test_accept_loss_keeps_the_erasures_that_a_replica_has_loaded(cluster):
    kept_events = lose_erasures(cluster)
    assert accept_lost_erasures(cluster) == kept_events


def test_replicas_with_lost_erasures_stay_until_accept_loss_has_applied_them(cluster):
    kept_events = lose_erasures(cluster)
    wait_for_lost_part(cluster)
    parts = cluster.run_json_command("accept-loss", "--shard=1", "--dry-run")["parts"]
    # The first request of the command removes the part, and only the later ones salvage it.
    body = {"shard": 1, "parts": [part["id"] for part in parts], "confirm": True}
    cluster.get_api().run_query("/v1/parts/accept-loss", body).parse_json(200)
    for name in NODE_NAMES:
        add_node_beside(cluster, name)
    operation_ids = [submit_operation(cluster, "node", "drain", name) for name in NODE_NAMES]
    time.sleep(8)  # Enough to move every replica.
    assert accept_lost_erasures(cluster) == kept_events
    for operation_id in operation_ids:
        wait_for_operation(cluster, operation_id)


def test_accept_loss_applies_the_lost_erasures_to_salvaged_events(cluster):
    api = cluster.get_api()
    events = make_aged_events(4000, DAY, random_byte_count=500)
    save_merged_events(cluster, events)
    event_part_ids = {part["id"] for part in cluster.list_parts(0)}
    erased_ids = {event["shipment_id"] for event in events[::10]}
    erase_shipments(api, sorted(erased_ids))
    merge_insert_parts(cluster, lambda: make_batch(1))
    # It learns of its own salvaged rows only from the writer.
    holder_name = max(set(NODE_NAMES) - {cluster.get_status()["shards"][0]["writer"]})
    for part, name in itertools.product(cluster.list_parts(0), NODE_NAMES):
        path = cluster.get_data_directory(name) / f"parts/{part['id']}.part"
        wait_until(path.exists, f"a copy on {name}")
        if part["id"] in event_part_ids and name == holder_name:
            flip_bit(path, path.stat().st_size // 2)
        else:
            truncate_file(path, 0)
    cluster.run_command("verify", expected_exit_code=1)
    stored_ids = {event["shipment_id"] for event in accept_lost_erasures(cluster)}
    assert stored_ids
    assert not stored_ids & erased_ids


@mark_known_issue("no disk and no process has the erasures any more")
def test_accept_loss_keeps_the_erasures_after_a_restart(cluster):
    kept_events = lose_erasures(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name in NODE_NAMES:
        for path in list_segment_files(cluster.get_data_directory(name)):
            path.unlink()
    cluster.start_processes(*NODE_NAMES)
    events = accept_lost_erasures(cluster)
    with expect_known_issue():
        assert events == kept_events


def test_purge_names_a_node_that_has_missed_a_recovery(cluster):
    events = make_secret_events(2)
    cluster.get_api().save_events(events)
    cluster.run_command("local", "stop", "node-2")
    erase_etcd(cluster)
    cluster.run_command("recover", "--allow-absent")
    result = cluster.run_command("erase", events[0]["shipment_id"], "--wait", expected_exit_code=1)
    assert "node-2" in result.stderr


def test_purge_keeps_the_copies_of_a_pending_part(cluster):
    save_damaged_part(cluster)
    cluster.run_command("verify", expected_exit_code=1)
    [part] = cluster.run_json_command("accept-loss", "--shard=1", "--dry-run")["parts"]
    # The first request of the command removes the part, and only the later ones salvage it.
    body = {"shard": 1, "parts": [part["id"]], "confirm": True}
    cluster.get_api().run_query("/v1/parts/accept-loss", body).parse_json(200)
    wait_until(
        lambda: all(part["id"] not in json.dumps(cluster.list_parts(0, n)) for n in NODE_NAMES),
        "the removal of the part",
    )
    entries = list_entries(cluster)
    command = "quarantine", "purge", "--all", "--allow-data-loss"
    cluster.run_command(*command, expected_exit_code=1)
    assert list_entries(cluster) == entries


@pytest.mark.soak
def test_purge_fails_if_it_waits_for_absent_nodes(cluster):
    events = make_secret_events(2)
    save_merged_events(cluster, events)
    erase_shipments(cluster.get_api(), [events[0]["shipment_id"]])
    cluster.kill_processes("node-1", "node-2")

    def poll_purge():
        report = cluster.get_api().run_query("/v1/erasures/purge", {"job": "1" * 16}).parse_json()
        return report["finished"] and report

    report = wait_until(poll_purge, "the end of the purge")
    assert [item["node"] for item in report["absent_nodes"]] == ["node-1", "node-2"]
    assert "no progress" in report["failures"][0]["detail"]


@pytest.mark.soak
@pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))
def test_purge_names_a_full_disk(tmp_path):
    with reserve_cluster_with_small_disks(tmp_path, ["node-2"]) as cluster:
        cluster.bring_up("--shards", 1)
        # No space that the node can free holds their rewritten part.
        events = make_aged_events(1500, DAY, random_byte_count=8000)
        save_merged_events(cluster, events)
        fill_disk(cluster, "node-2")
        command = "erase", events[0]["shipment_id"], "--wait"
        assert (
            "node-2: the disk is full" in cluster.run_command(*command, expected_exit_code=1).stderr
        )
