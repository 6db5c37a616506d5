"""Two events of one time for each of many shipments, and restores of them after rollbacks."""

from harness.backups import list_stored_parts
from harness.disk_faults import list_part_files, list_segment_files
from harness.events import make_event
from harness.operations import list_shard_ids, run_operation
from harness.retention import save_merged_events
from harness.single_shard import NODE_NAMES
from harness.snapshots import (
    quarantine_parts,
    restore_snapshot,
    save_snapshot,
)
from harness.waiting import wait_until

STATUSES = ["picked_up", "delivered"]
SHIPMENT_IDS = [f"ties-{index}" for index in range(40)]
BATCHES = [[make_event(name, status=status) for name in SHIPMENT_IDS] for status in STATUSES]


def read_statuses(cluster, shipment_id):
    events = cluster.get_api().get_timeline(shipment_id, consistency="strong")["events"]
    return [event["status"] for event in events]


def has_expected_order(cluster):
    return all(read_statuses(cluster, shipment_id) == STATUSES for shipment_id in SHIPMENT_IDS)


def assert_order(cluster):
    for shipment_id in SHIPMENT_IDS:
        assert read_statuses(cluster, shipment_id) == STATUSES


def advance_log(cluster):
    for index in range(200):
        cluster.get_api().save_events([make_event("other", index)])


def restore_two_lost_histories(cluster, tmp_path):
    save_snapshot(cluster, tmp_path)
    for status, batch in zip(STATUSES, BATCHES, strict=True):
        if status == STATUSES[-1]:
            advance_log(cluster)
        cluster.get_api().save_events(batch)
        run_operation(cluster, "backup", tmp_path / status)
        restore_snapshot(cluster, tmp_path, should_recover=False)
    for status in STATUSES:
        run_operation(cluster, "restore", tmp_path / status)


def write_around_rollback(cluster, tmp_path):
    """Back up the first batch, restore the saved snapshot, and write the second batch."""
    advance_log(cluster)
    cluster.get_api().save_events(BATCHES[0])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path, should_recover=False)
    cluster.get_api().save_events(BATCHES[1])


def restore_quarantine_of_lost_history(cluster, tmp_path):
    write_around_rollback(cluster, tmp_path)
    quarantine_parts(cluster, list_stored_parts(tmp_path / "backups").values())
    cluster.run_command("quarantine", "restore")


def accept_loss_of_all_parts(cluster):
    [shard_id] = list_shard_ids(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name in NODE_NAMES:
        directory = cluster.get_data_directory(name)
        # accept-loss would salvage the merge inputs from a segment.
        for path in [*list_part_files(directory), *list_segment_files(directory)]:
            path.unlink()
    cluster.start_processes(*NODE_NAMES)

    def try_accept_loss():
        cluster.run_command("accept-loss", "--shard", shard_id, "--yes", expected_exit_code=None)
        return not cluster.list_parts(0)

    wait_until(try_accept_loss, "the removal of the lost part")
    cluster.wait_until_healthy()


def roll_back_accepted_loss(cluster, tmp_path, should_recover=True):
    """Leave the first batch only in the cluster, and the second one only in a backup."""
    save_merged_events(cluster, BATCHES[0])
    save_snapshot(cluster, tmp_path)
    accept_loss_of_all_parts(cluster)
    cluster.get_api().save_events(BATCHES[1])
    run_operation(cluster, "backup", tmp_path / "backups")
    restore_snapshot(cluster, tmp_path, should_recover)
