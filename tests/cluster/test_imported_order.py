"""Restored events keep their order around those of them that the cluster has."""

import itertools
import shutil
from functools import partial

import pytest

from harness.backups import get_failure, list_stored_parts, wait_for_progress
from harness.cluster import reserve_cluster
from harness.disk_faults import list_segment_files, truncate_file
from harness.events import make_event, make_shipment_id
from harness.golden import copy_golden_backup
from harness.operations import (
    limit_transfers,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.retention import save_merged_events
from harness.single_shard import merge_insert_parts
from harness.snapshots import (
    quarantine_parts,
    quarantine_tie_of_large_group,
    recover_cluster,
    restore_snapshot,
    save_snapshot,
)
from harness.upgrades import (
    finalize_upgrade,
    list_outdated_processes,
    replace_binary,
    start_previous_release,
)
from harness.waiting import wait_until

STATUSES = ["picked_up", "out_for_delivery", "delivered"]
SHIPMENT_IDS = [make_shipment_id() for _ in range(40)]
# A later day than that of the bulk events, so that a restore reaches these last.
TIME_INDEX = 1_000_000
BATCHES = [
    [make_event(name, TIME_INDEX, status=status) for name in SHIPMENT_IDS] for status in STATUSES
]
MANY_TIES = [make_event("many-ties", TIME_INDEX, status=f"step-{index}") for index in range(60)]
GOLDEN_SHIPMENT_ID = "édge/0"
GOLDEN_TIMES = {"from": "2026-03-04T19:32:03.000456Z", "to": "2026-03-04T19:32:03.000457Z"}


def wait_for_insert_merges(cluster):
    merge_insert_parts(cluster, lambda: [make_event(make_shipment_id(), TIME_INDEX)])


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has a backup with BATCHES and MANY_TIES, among enough other events for limit_transfers."""
    root = tmp_path_factory.mktemp("source")
    with reserve_cluster(root / "cluster") as source:
        source.bring_up("--shards", 1)
        for batch in [*BATCHES, MANY_TIES]:
            source.get_api().save_events(batch)
        wait_for_insert_merges(source)
        run_operation(source, "backup", root / "small")
        save_bulk_events(source)
        run_operation(source, "backup", root / "large")
    return root


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def assert_order(cluster):
    for shipment_id in SHIPMENT_IDS:
        events = cluster.get_api().get_timeline(shipment_id, consistency="strong")["events"]
        assert [event["status"] for event in events] == STATUSES


def test_restore_orders_an_event_between_two_of_one_batch(cluster, directory):
    cluster.get_api().save_events(BATCHES[0] + BATCHES[2])
    run_operation(cluster, "restore", directory / "small")
    assert_order(cluster)


def test_restore_orders_events_after_one_that_is_resent_while_it_runs(cluster, directory):
    # Beside an event of their times, the bulk events are inserted, which shows progress sooner.
    cluster.get_api().save_events([make_event(make_shipment_id(), index) for index in (0, 1)])
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "restore", directory / "large")
        wait_for_progress(cluster, operation_id)
        assert cluster.get_api().save_events(BATCHES[0])["duplicates"] == 0
    wait_for_operation(cluster, operation_id)
    assert_order(cluster)


@pytest.mark.parametrize("should_recover", [False, True])
def test_restore_orders_events_before_a_write_after_a_rollback(cluster, tmp_path, should_recover):
    save_snapshot(cluster, tmp_path)
    if should_recover:  # Both recoveries start epoch 2.
        restore_snapshot(cluster, tmp_path)
    for _ in range(200):  # Advances the log.
        cluster.get_api().save_events([make_event(make_shipment_id())])
    for status, batch in zip(STATUSES[:2], BATCHES[:2], strict=True):
        cluster.get_api().save_events(batch)
        run_operation(cluster, "backup", tmp_path / status)
    restore_snapshot(cluster, tmp_path, should_recover)
    cluster.get_api().save_events(BATCHES[2])
    for status in STATUSES[:2]:
        run_operation(cluster, "restore", tmp_path / status)
    assert_order(cluster)


def test_recover_starts_an_epoch_after_those_of_restored_events(cluster, tmp_path):
    save_snapshot(cluster, tmp_path)
    for _ in range(2):
        recover_cluster(cluster)
    cluster.get_api().save_events(BATCHES[0])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path, should_recover=False)
    run_operation(cluster, "restore", tmp_path / "backups")
    cluster.get_api().save_events(BATCHES[1])
    wait_for_insert_merges(cluster)  # The reinsertion of an insert part would raise the version.
    recover_cluster(cluster)
    cluster.get_api().save_events(BATCHES[2])
    assert_order(cluster)


def test_restore_orders_events_after_those_of_an_earlier_backup(cluster, tmp_path):
    save_snapshot(cluster, tmp_path)
    for name, events in ("first", BATCHES[0]), ("second", BATCHES[1] + BATCHES[2]):
        cluster.get_api().save_events(events)
        run_operation(cluster, "backup", tmp_path / name)
        restore_snapshot(cluster, tmp_path)
    for name in "first", "second":
        run_operation(cluster, "restore", tmp_path / name)
    assert_order(cluster)


@pytest.mark.parametrize("resent_indexes", [[0], [1], [0, 2]], ids=str)
def test_restore_of_own_backup_orders_events_around_resent_ones(cluster, tmp_path, resent_indexes):
    save_snapshot(cluster, tmp_path)
    for batch in BATCHES:
        cluster.get_api().save_events(batch)
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path)
    resent_events = [event for index in resent_indexes for event in BATCHES[index]]
    assert cluster.get_api().save_events(resent_events)["duplicates"] == 0
    run_operation(cluster, "restore", tmp_path / "backups")
    assert_order(cluster)


def copy_to_quarantine(cluster, directory):
    for path in directory.glob("small/parts/*/*.part"):
        shutil.copy(path, cluster.get_data_directory("node-0") / "quarantine" / f"{path.stem}.data")


def test_quarantine_restore_orders_events_after_a_stored_one(cluster, directory):
    cluster.get_api().save_events(BATCHES[0])
    copy_to_quarantine(cluster, directory)
    cluster.run_command("quarantine", "restore", "--allow-foreign", "--node=node-0")
    assert_order(cluster)


def create_parts(cluster, tmp_path):
    """Return a part file for each of BATCHES."""
    paths = []
    for batch in BATCHES:
        save_merged_events(cluster, batch)
        run_operation(cluster, "backup", tmp_path / "backups")
        [path] = set(list_stored_parts(tmp_path / "backups").values()) - set(paths)
        paths.append(path)
    return paths


@pytest.fixture(scope="module")
def foreign_parts(tmp_path_factory):
    root = tmp_path_factory.mktemp("parts")
    with reserve_cluster(root / "cluster") as source:
        start_previous_release(source, "--shards", 1)
        return create_parts(source, root)


def copy_to_quarantines(cluster, paths, node_count=3):
    """Return the paths of the copies."""
    directories = (cluster.get_data_directory(f"node-{index}") for index in range(node_count))
    return [
        shutil.copy(path, directory / "quarantine" / f"{path.stem}.data")
        for path, directory in zip(paths, itertools.cycle(directories))
    ]


@pytest.mark.parametrize("resent_index", [0, 1])
def test_quarantine_restore_keeps_the_tie_order_across_nodes(cluster, foreign_parts, resent_index):
    cluster.get_api().save_events(BATCHES[resent_index])
    copy_to_quarantines(cluster, foreign_parts)
    cluster.run_command("quarantine", "restore", "--allow-foreign")
    assert_order(cluster)


@pytest.mark.parametrize("damaged_index", [0, 1])
def test_quarantine_restore_keeps_the_tie_order_without_a_footer(
    cluster, foreign_parts, damaged_index
):
    cluster.get_api().save_events(BATCHES[0])
    path = copy_to_quarantines(cluster, foreign_parts, node_count=1)[damaged_index]
    truncate_file(path, path.stat().st_size - 8)
    result = cluster.run_command("quarantine", "restore", "--allow-foreign", expected_exit_code=1)
    assert "no intact footer" in result.stderr
    assert_order(cluster)


def test_quarantine_restore_needs_no_ties_of_a_stopped_node(cluster, foreign_parts):
    cluster.get_api().save_events(BATCHES[0])
    copy_to_quarantines(cluster, foreign_parts[::-1])
    cluster.run_command("local", "stop", "node-2")
    command = ["quarantine", "restore", "--allow-foreign"]
    cluster.run_command(*command, "--node=node-0")
    cluster.start_processes("node-2")
    cluster.wait_until_healthy()
    cluster.run_command(*command)
    assert_order(cluster)


@pytest.mark.parametrize("node_count", [1, 3])
def test_quarantine_restore_orders_own_events_after_a_resent_one(cluster, tmp_path, node_count):
    save_snapshot(cluster, tmp_path)
    paths = create_parts(cluster, tmp_path)
    restore_snapshot(cluster, tmp_path)
    cluster.get_api().save_events(BATCHES[0])
    copy_to_quarantines(cluster, paths, node_count)
    cluster.run_command("quarantine", "restore")
    assert_order(cluster)


def test_quarantine_restore_succeeds_beside_40_mb_of_ties_and_an_absent_node(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    expected_count = quarantine_tie_of_large_group(cluster, tmp_path)
    *running_names, absent_name = cluster.list_replica_nodes(0)
    cluster.run_command("local", "stop", absent_name)
    for name in running_names:
        cluster.run_command("quarantine", "restore", "--node", name)
    assert cluster.get_api(running_names[0]).count_events() == expected_count


def test_quarantine_restore_succeeds_beside_40_mb_of_ties(cluster, tmp_path):
    expected_count = quarantine_tie_of_large_group(cluster, tmp_path)
    cluster.run_command("quarantine", "restore")
    assert cluster.get_api().count_events() == expected_count


def read_segment(cluster, status):
    """Return the bytes of a segment that has a complete part with status, or None."""
    for name in cluster.list_processes("node"):
        for path in list_segment_files(cluster.get_data_directory(name)):
            segment = path.read_bytes()
            if b"WAYBPART" in segment.partition(status.encode())[2]:
                return segment
    return None


def test_quarantine_restore_orders_the_events_of_a_segment(cluster, tmp_path):
    cluster.get_api().save_events(BATCHES[0])
    quarantine_directory = cluster.get_data_directory("node-0") / "quarantine"
    with reserve_cluster(tmp_path / "source") as source:
        source.bring_up("--shards", 1)
        for status, batch in zip(STATUSES, BATCHES, strict=True):
            source.get_api().save_events(batch)
            # At once, since a write after a merge reuses the segment.
            segment = wait_until(partial(read_segment, source, status), f"a segment with {status}")
            (quarantine_directory / f"{status}.data").write_bytes(segment)
    cluster.run_command("quarantine", "restore", "--allow-foreign", "--node=node-0")
    assert_order(cluster)


def read_statuses(cluster, shipment_id="many-ties"):
    events = cluster.get_api().get_timeline(shipment_id, consistency="strong")["events"]
    return [event["status"] for event in events]


def assert_many_ties_are_in_order(cluster):
    assert read_statuses(cluster) == [event["status"] for event in MANY_TIES]


def test_restore_orders_many_events_around_resent_ones(cluster, directory):
    cluster.get_api().save_events([MANY_TIES[-1], MANY_TIES[0]])
    operation = run_operation(cluster, "restore", directory / "small")
    assert operation["restore"]["duplicates"] == 2
    assert_many_ties_are_in_order(cluster)
    assert_order(cluster)


def test_quarantine_restore_orders_many_events_around_resent_ones(cluster, directory):
    cluster.get_api().save_events([MANY_TIES[-1], MANY_TIES[0]])
    copy_to_quarantine(cluster, directory)
    cluster.run_command("quarantine", "restore", "--allow-foreign", "--node=node-0")
    assert_many_ties_are_in_order(cluster)
    assert_order(cluster)


@pytest.mark.parametrize("kind", ["timeline", "scan"])
def test_cursor_is_refused_after_a_restore_has_moved_an_event_across_it(cluster, directory, kind):
    api = cluster.get_api()
    api.save_events([MANY_TIES[0] | {"status": "not in the backup"}, MANY_TIES[0]])

    def read_page(**parameters):
        if kind == "timeline":
            return api.get_response("/v1/shipments/many-ties/events", limit=1, **parameters)
        return api.run_query("/v1/query", {"limit": 1, **parameters})

    cursor = read_page(consistency="strong").parse_json()["next_cursor"]
    assert read_page(cursor=cursor).parse_json()["events"] == MANY_TIES[:1]
    run_operation(cluster, "restore", directory / "small")
    error = read_page(cursor=cursor, consistency="strong").parse_error(400)
    assert "another position" in error["message"]


def test_restore_that_must_move_an_event_asks_for_the_finalize(new_cluster, foreign_parts):
    cluster, backup_directory = new_cluster, foreign_parts[0].parents[2]
    start_previous_release(cluster, "--shards", 1)
    replace_binary(cluster)
    cluster.get_api().save_events(BATCHES[0])
    assert "waybill upgrade finalize" in get_failure(cluster, "restore", backup_directory)
    finalize_upgrade(cluster)
    run_operation(cluster, "restore", backup_directory)
    assert_order(cluster)


def test_finalize_cannot_divide_a_restore_of_another_cluster(new_cluster, tmp_path):
    cluster = new_cluster
    with reserve_cluster(tmp_path / "source") as source:
        start_previous_release(source, "--shards", 1)
        save_bulk_events(source)
        run_operation(source, "backup", tmp_path / "backups")
    start_previous_release(cluster, "--shards", 1)
    replace_binary(cluster)
    wait_until(lambda: not list_outdated_processes(cluster), "the registration of every process")
    quarantine_parts(cluster, list_stored_parts(tmp_path / "backups").values())
    result = cluster.run_command("quarantine", "restore", "--allow-foreign", expected_exit_code=1)
    assert "waybill upgrade finalize" in result.stdout + result.stderr
    with limit_transfers(cluster):
        operation_id = submit_operation(cluster, "restore", tmp_path / "backups")
        result = cluster.run_command("upgrade", "finalize", expected_exit_code=1)
        assert f"operation {operation_id}, a restore" in result.stderr
        headers = {"Content-Type": "application/json"}
        response = cluster.get_api().send_request("POST", "/v1/upgrade/finalize", "{}", headers)
        assert f"operation {operation_id}, a restore" in response.parse_error(409)["message"]
    wait_for_operation(cluster, operation_id)
    finalize_upgrade(cluster)


@pytest.mark.parametrize("early_index", [0, 1, 2])
def test_foreign_parts_keep_the_tie_order_across_a_finalize(
    new_cluster, foreign_parts, early_index
):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 1)
    [copy] = copy_to_quarantines(cluster, [foreign_parts[early_index]])
    cluster.run_command("quarantine", "restore", "--allow-foreign")
    copy.unlink()
    replace_binary(cluster)
    finalize_upgrade(cluster)
    copy_to_quarantines(cluster, foreign_parts[:early_index] + foreign_parts[early_index + 1 :])
    cluster.run_command("quarantine", "restore", "--allow-foreign")
    assert_order(cluster)


def read_golden_ties(cluster):
    return cluster.get_api().get_timeline(GOLDEN_SHIPMENT_ID, "strong", **GOLDEN_TIMES)["events"]


def test_restore_inserts_a_tie_before_one_of_cluster_version_1(new_cluster, tmp_path):
    # Release 3 restores the events of cluster version 1 with their order version, 0.
    start_previous_release(new_cluster, "--shards", 1)
    run_operation(new_cluster, "restore", copy_golden_backup(1, tmp_path / "golden"))
    stored_event = read_golden_ties(new_cluster)[0]
    events = [stored_event | {"status": f"earlier-{index}"} for index in range(40)] + [stored_event]
    with reserve_cluster(tmp_path / "source") as source:
        start_previous_release(source, "--shards", 1)
        source.get_api().save_events(events)
        run_operation(source, "backup", tmp_path / "backups")
    replace_binary(new_cluster)
    finalize_upgrade(new_cluster)
    run_operation(new_cluster, "restore", tmp_path / "backups")
    assert read_golden_ties(new_cluster)[: len(events)] == events


@pytest.mark.parametrize("release", [1, 2])
def test_restore_keeps_the_order_of_an_older_release(cluster, tmp_path, release):
    """These releases give the ties of one batch one order version."""
    backup_directory = copy_golden_backup(release, tmp_path / "golden")
    with reserve_cluster(tmp_path / "empty") as empty_cluster:
        start_previous_release(empty_cluster, "--shards", 1)
        run_operation(empty_cluster, "restore", backup_directory)
        events = read_golden_ties(empty_cluster)
    assert len(events) == 7
    cluster.get_api().save_events(events[1::2])
    run_operation(cluster, "restore", backup_directory)
    assert read_golden_ties(cluster) == events
