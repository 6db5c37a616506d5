"""What an earlier release has stored opens whole, and equal events stay equal in every format."""

import shutil

import pytest

from harness.api import retry_request
from harness.cluster import reserve_cluster
from harness.commands import REPOSITORY_ROOT, run_waybill_json
from harness.operations import list_shard_ids, run_operation
from harness.releases import get_release_binary
from harness.upgrades import (
    finalize_upgrade,
    list_part_formats,
    replace_binary,
    start_release_1_cluster,
    start_release_cluster,
)
from harness.waiting import wait_until

GOLDEN_DIRECTORY = REPOSITORY_ROOT / "tests/golden/1"
INPUT_LINES = (GOLDEN_DIRECTORY / "../events.ndjson").read_bytes().splitlines()


def send_input(cluster, lines=INPUT_LINES):
    result = retry_request(lambda: cluster.get_api().post_body(b"\n".join(lines))).parse_json()
    return result["inserted"], result["duplicates"]


def assert_holds_the_golden_events(cluster):
    expected_export = (GOLDEN_DIRECTORY / "export.ndjson").read_text()
    assert cluster.run_command("export", "--consistency=strong").stdout == expected_export
    assert send_input(cluster) == (0, len(INPUT_LINES))


@pytest.fixture
def backup_directory(tmp_path, old_version):
    return shutil.copytree(GOLDEN_DIRECTORY / f"../{old_version}/backup", tmp_path / "backup")


def test_resending_what_an_old_release_stored_adds_nothing(
    new_cluster, old_version, backup_directory
):
    cluster = new_cluster
    start_release_cluster(cluster, old_version, "--shards", 1)
    for offset in range(3):
        send_input(cluster, INPUT_LINES[offset::3])
    replace_binary(cluster)
    assert_holds_the_golden_events(cluster)
    finalize_upgrade(cluster)
    assert_holds_the_golden_events(cluster)
    # A split makes merges rewrite every part.
    run_operation(cluster, "shard", "split", *list_shard_ids(cluster))
    wait_until(lambda: list_part_formats(cluster) == {2}, "merges into format 2")
    assert_holds_the_golden_events(cluster)
    assert run_operation(cluster, "restore", backup_directory)["restore"]["inserted"] == 0
    cluster.run_command("verify")


def test_backup_of_an_old_release_restores_whole(cluster, backup_directory):
    assert run_waybill_json("backup", "verify", backup_directory)["ok"]
    run_operation(cluster, "restore", backup_directory)
    assert_holds_the_golden_events(cluster)


def test_restoring_a_format_2_backup_keeps_a_rollback_possible(cluster, tmp_path):
    send_input(cluster)
    assert list_part_formats(cluster) == {2}
    run_operation(cluster, "backup", tmp_path / "backup")
    with reserve_cluster(tmp_path / "target") as target:
        start_release_1_cluster(target, "--shards", 1)
        replace_binary(target)
        run_operation(target, "restore", tmp_path / "backup")
        assert list_part_formats(target) == {1}
        replace_binary(target, get_release_binary(1))
        assert_holds_the_golden_events(target)
