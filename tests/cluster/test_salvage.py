"""The salvage of `accept-loss`: beside a backup or a split, and after an interruption."""

from harness.commands import run_waybill_json
from harness.disk_faults import flip_bit
from harness.health import get_problems
from harness.operations import run_operation, save_bulk_events, submit_operation
from harness.single_shard import NODE_NAMES, save_merged_part
from harness.waiting import wait_until
from test_last_copies import lose_parts


def save_damaged_part(cluster):
    """Flip the same bit in every copy of a new merged part, and return all events."""
    events = save_bulk_events(cluster)
    part_id = max(cluster.list_parts(0), key=lambda part: part["rows"])["id"]
    paths = [cluster.get_data_directory(name) / f"parts/{part_id}.part" for name in NODE_NAMES]
    wait_until(lambda: all(path.exists() for path in paths), "three copies of the part")
    for path in paths:
        flip_bit(path, path.stat().st_size // 2)
    return events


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


def test_interrupted_accept_loss_refuses_reads_until_it_is_repeated(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    events = save_damaged_part(cluster)
    cluster.run_command("verify", expected_exit_code=1)
    [part] = cluster.run_json_command("accept-loss", "--shard=1", "--dry-run")["parts"]
    # The first request of the command removes the part, and only the later ones salvage it.
    body = {"shard": 1, "parts": [part["id"]], "confirm": True}
    cluster.get_api().run_query("/v1/parts/accept-loss", body).parse_json(200)
    names = [*NODE_NAMES, *cluster.list_processes("coordinator")]
    cluster.kill_processes(*names)
    cluster.start_processes(*names)
    wait_until(cluster.get_api().is_ready, "the readiness of node-0")
    wait_until(lambda: "parts_unavailable" in get_problems(cluster), "the report of the part")
    refusal = cluster.run_command("export", "--timeout=1", expected_exit_code=1)
    assert part["id"] in refusal.stderr

    # The salvage then finds only duplicates.
    cluster.get_api().save_events(events)
    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert [lost["id"] for lost in report["parts"]] == [part["id"]]
    assert 0 < report["lost_events"] < report["salvaged_events"]
    assert report["salvaged_events"] + report["lost_events"] == part["events"]
    assert cluster.get_api().count_events() == len(events)
    cluster.wait_until_healthy()


def test_part_stays_pending_until_the_rows_of_overlapping_losses_are_salvaged(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    earlier_events, [path, _, _] = save_merged_part(cluster)
    contents = path.read_bytes()
    lose_parts(cluster, NODE_NAMES)
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    (path.parents[1] / "quarantine" / f"{path.stem}-{0:016x}.data").write_bytes(contents)
    _, [path, _, _] = save_merged_part(cluster)
    lose_parts(cluster, NODE_NAMES)
    body = {"shard": 1, "parts": [path.stem], "confirm": True, "job": f"{1:016x}"}

    def is_finished():
        return (
            cluster.get_api().run_query("/v1/parts/accept-loss", body).parse_json(200)["finished"]
        )

    wait_until(is_finished, "the end of the salvage")
    assert cluster.get_api().count_events() == len(earlier_events)
