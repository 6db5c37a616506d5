"""Open bugs of `accept-loss`. The README's known issues describe each."""

from harness.commands import run_waybill_json
from harness.disk_faults import flip_bit
from harness.known_issues import mark_known_issue
from harness.operations import run_operation, save_bulk_events, submit_operation
from harness.single_shard import NODE_NAMES
from harness.waiting import wait_until


def save_damaged_part(cluster):
    """Flip the same bit in every copy of a new merged part."""
    save_bulk_events(cluster)
    part_id = max(cluster.list_parts(0), key=lambda part: part["rows"])["id"]
    paths = [cluster.get_data_directory(name) / f"parts/{part_id}.part" for name in NODE_NAMES]
    wait_until(lambda: all(path.exists() for path in paths), "three copies of the part")
    for path in paths:
        flip_bit(path, path.stat().st_size // 2)


@mark_known_issue("the backup takes its snapshot between the removal of the part and the salvage")
def test_backup_across_accept_loss_has_the_salvaged_events(new_cluster, tmp_path):
    cluster, directory = new_cluster, tmp_path / "backups"
    cluster.bring_up("--shards", 1)
    save_damaged_part(cluster)
    operation_id = submit_operation(cluster, "backup", directory)
    cluster.run_command("verify", expected_exit_code=1)
    cluster.run_command("accept-loss", "--shard", 1, "--yes")
    result = cluster.run_command("operations", "wait", operation_id, expected_exit_code=None)
    if result.returncode == 0:
        [backup] = run_waybill_json("backup", "verify", directory)["backups"]
        assert backup["events"] == cluster.get_api().count_events()


@mark_known_issue("the salvage waits for copies that the nodes keep for the other half")
def test_accept_loss_succeeds_for_one_half_of_a_split_after_a_restart(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    save_damaged_part(cluster)
    cluster.run_command("verify", expected_exit_code=1)
    run_operation(cluster, "shard", "split", 1)
    cluster.kill_processes(*NODE_NAMES)
    cluster.start_processes(*NODE_NAMES)
    arguments = "accept-loss", "--shard", 2

    def is_loss_acceptable():
        return cluster.run_command(*arguments, "--dry-run", expected_exit_code=None).returncode == 0

    wait_until(is_loss_acceptable, "a successful dry run")
    cluster.run_command(*arguments, "--yes")
