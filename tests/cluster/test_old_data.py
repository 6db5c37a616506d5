"""What an earlier release has stored opens whole, and equal events stay equal in every format."""

import shutil

import pytest

from harness.api import retry_request
from harness.cluster import reserve_cluster
from harness.commands import REPOSITORY_ROOT, run_waybill_json
from harness.operations import list_shard_ids, run_operation
from harness.releases import (
    CURRENT_PART_FORMAT,
    CURRENT_VERSION,
    PREVIOUS_PART_FORMAT,
    PREVIOUS_VERSION,
    get_previous_binary,
)
from harness.upgrades import (
    finalize_upgrade,
    list_part_formats,
    replace_binary,
    start_previous_release,
)
from harness.waiting import wait_until

GOLDEN_DIRECTORY = REPOSITORY_ROOT / "tests/golden"
INPUT_LINES = (GOLDEN_DIRECTORY / "events.ndjson").read_bytes().splitlines()


def send_input(cluster, lines=INPUT_LINES):
    result = retry_request(lambda: cluster.get_api().post_body(b"\n".join(lines))).parse_json()
    return result["inserted"], result["duplicates"]


def assert_holds_the_golden_events(cluster):
    expected_export = (GOLDEN_DIRECTORY / "1/export.ndjson").read_text()
    assert cluster.run_command("export", "--consistency=strong").stdout == expected_export
    assert send_input(cluster) == (0, len(INPUT_LINES))


def copy_backup(version, tmp_path):
    return shutil.copytree(GOLDEN_DIRECTORY / f"{version}/backup", tmp_path / "backup")


def test_resending_what_the_previous_release_stored_adds_nothing(new_cluster, tmp_path):
    cluster, backup_directory = new_cluster, copy_backup(PREVIOUS_VERSION, tmp_path)
    start_previous_release(cluster, "--shards", 1)
    for offset in range(3):
        send_input(cluster, INPUT_LINES[offset::3])
    replace_binary(cluster)
    assert_holds_the_golden_events(cluster)
    finalize_upgrade(cluster)
    assert_holds_the_golden_events(cluster)
    # A split makes merges rewrite every part.
    run_operation(cluster, "shard", "split", *list_shard_ids(cluster))
    wait_until(lambda: list_part_formats(cluster) == {CURRENT_PART_FORMAT}, "rewritten parts")
    assert_holds_the_golden_events(cluster)
    assert run_operation(cluster, "restore", backup_directory)["restore"]["inserted"] == 0
    cluster.run_command("verify")


@pytest.mark.parametrize("version", range(1, CURRENT_VERSION))
def test_backup_of_an_old_release_restores_whole(cluster, tmp_path, version):
    backup_directory = copy_backup(version, tmp_path)
    assert run_waybill_json("backup", "verify", backup_directory)["ok"]
    run_operation(cluster, "restore", backup_directory)
    assert_holds_the_golden_events(cluster)


def test_restoring_a_new_backup_keeps_a_rollback_possible(cluster, tmp_path):
    send_input(cluster)
    assert list_part_formats(cluster) == {CURRENT_PART_FORMAT}
    run_operation(cluster, "backup", tmp_path / "backup")
    with reserve_cluster(tmp_path / "target") as target:
        start_previous_release(target, "--shards", 1)
        replace_binary(target)
        run_operation(target, "restore", tmp_path / "backup")
        assert list_part_formats(target) == {PREVIOUS_PART_FORMAT}
        replace_binary(target, get_previous_binary())
        assert_holds_the_golden_events(target)
