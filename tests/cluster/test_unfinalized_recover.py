"""In cluster version 3, the nodes keep the list of the parts that `recover` must insert again."""

import os

import pytest

from harness import disk_faults
from harness.etcd import erase_etcd
from harness.events import assert_stored_once
from harness.health import get_problems
from harness.interrupted_recovery import interrupt_recovery
from harness.releases import get_previous_binary
from harness.single_shard import NODE_NAMES
from harness.unmerged_parts import FIRST_RECORD_OFFSET
from harness.upgrades import replace_binary, start_previous_release
from harness.waiting import wait_until
from test_recover_unlisted import damage_quarantine_entry_and_kill_peer, save_unjournaled_part


@pytest.fixture
def cluster(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    return new_cluster


def truncate_segments(cluster):
    for path in cluster.directory.glob("*/data/segments/*.segment"):
        os.truncate(path, FIRST_RECORD_OFFSET)


def wait_for_removal_of_the_lists(cluster):
    wait_until(lambda: not list(cluster.directory.glob("*/data/PENDING_PARTS")), "the removal")


def test_unfinalized_recover_reports_damage_of_a_part_outside_the_manifest(cluster, tmp_path):
    save_unjournaled_part(cluster, tmp_path)
    interrupt_recovery(cluster)
    truncate_segments(cluster)
    cluster.start_processes(*NODE_NAMES)
    wait_until(lambda: "parts_unavailable" in get_problems(cluster), "the report of the part")
    cluster.run_command("export", "--timeout=1", expected_exit_code=1)
    result = cluster.run_command("recover", "--timeout=3", expected_exit_code=1)
    assert "intact copy" in result.stderr
    # A new epoch starts from the list too.
    assert "intact copy" in cluster.run_command("recover", "--force", expected_exit_code=1).stderr

    assert "accepting a loss" in cluster.run_command("recover", "--allow-data-loss").stderr
    cluster.wait_until_healthy()
    wait_for_removal_of_the_lists(cluster)


def test_unfinalized_shard_serves_once_a_copy_of_its_pending_part_returns(cluster, tmp_path):
    events = save_unjournaled_part(cluster, tmp_path)
    interrupt_recovery(cluster)
    segments_directory = cluster.get_data_directory("node-2") / "segments"
    disk_faults.copy_directory(segments_directory, tmp_path / "segments")
    truncate_segments(cluster)
    cluster.start_processes(*NODE_NAMES)
    wait_until(lambda: "parts_unavailable" in get_problems(cluster), "the report of the part")

    cluster.kill_processes("node-2")
    disk_faults.copy_directory(tmp_path / "segments", segments_directory)
    cluster.start_processes("node-2")
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events)
    wait_for_removal_of_the_lists(cluster)


def test_previous_release_finishes_a_recovery_beside_the_lists(cluster, tmp_path):
    events = save_unjournaled_part(cluster, tmp_path)
    interrupt_recovery(cluster)
    assert len(list(cluster.directory.glob("*/data/PENDING_PARTS"))) == len(NODE_NAMES)
    replace_binary(cluster, get_previous_binary())
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events)
    replace_binary(cluster)
    wait_for_removal_of_the_lists(cluster)


def test_unfinalized_recover_ignores_a_damaged_quarantine_entry_beside_an_absent_node(cluster):
    damage_quarantine_entry_and_kill_peer(cluster)
    erase_etcd(cluster)
    cluster.run_command("recover", "--allow-absent", "--grace=1", "--timeout=10")
