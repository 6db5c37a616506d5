"""`recover` reports the loss of an unmerged part, which release 1 cannot verify in a survey."""

import os
import signal

import pytest

from harness import disk_faults
from harness.commands import BINARY_PATH, start_waybill
from harness.etcd import erase_etcd
from harness.events import assert_stored_once
from harness.single_shard import NODE_NAMES
from harness.unmerged_parts import FIRST_RECORD_OFFSET, save_unmerged_part
from harness.upgrades import start_release_1_cluster
from harness.waiting import wait_until

DAMAGE_FUNCTIONS = {
    "payload": lambda path: disk_faults.flip_bit(path, FIRST_RECORD_OFFSET + 300),
    "header": lambda path: disk_faults.flip_bit(path, FIRST_RECORD_OFFSET + 20),
    "truncation": lambda path: os.truncate(path, FIRST_RECORD_OFFSET),
}


def lose_etcd_and_damage_segments(cluster, damage, damaged_names, release_1_count=1):
    """Return the saved events. The first release_1_count nodes stay on release 1."""
    start_release_1_cluster(cluster, "--shards", 1)
    events = save_unmerged_part(cluster)
    for name in damaged_names:
        for path in cluster.get_data_directory(name).glob("segments/*.segment"):
            if any(path.read_bytes()[FIRST_RECORD_OFFSET : 2 * FIRST_RECORD_OFFSET]):
                DAMAGE_FUNCTIONS[damage](path)
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES[:release_1_count])
    for name in NODE_NAMES[release_1_count:]:
        cluster.run_command("local", "start", name, "--binary", BINARY_PATH)
    return events


@pytest.mark.parametrize("release_1_count", [1, 3])
def test_recover_keeps_an_unmerged_part_that_only_release_1_has(new_cluster, release_1_count):
    events = lose_etcd_and_damage_segments(new_cluster, "header", NODE_NAMES[1:], release_1_count)
    new_cluster.run_command("recover")
    new_cluster.wait_until_healthy()
    assert_stored_once(new_cluster.get_api().export_events(), events)


@pytest.mark.parametrize(("damage", "release_1_count"), [("truncation", 1), ("header", 3)])
def test_recover_reports_a_part_without_a_quarantine_entry(new_cluster, damage, release_1_count):
    lose_etcd_and_damage_segments(new_cluster, damage, NODE_NAMES, release_1_count)
    assert "an intact copy" in new_cluster.run_command("recover", expected_exit_code=1).stderr
    new_cluster.run_command("recover", "--force", "--allow-data-loss")
    new_cluster.wait_until_healthy()


def test_loss_is_reported_after_an_interrupted_recovery(new_cluster, tmp_path):
    cluster = new_cluster
    lose_etcd_and_damage_segments(cluster, "payload", NODE_NAMES)
    with start_waybill(tmp_path / "recover", "recover", "--dir", cluster.directory) as command:
        steps = ("are restoring", "serves again")
        wait_until(lambda: any(step in command.read_stderr() for step in steps), "the new log")
        command.process.send_signal(signal.SIGKILL)
    cluster.run_command("recover", "--timeout", 10, expected_exit_code=1)

    def list_problem_kinds():
        # The status of a release 1 node has no problems.
        status = cluster.get_api(NODE_NAMES[1]).get_response("/v1/cluster").parse_json()
        return [problem["kind"] for problem in status["problems"]]

    wait_until(lambda: "parts_unavailable" in list_problem_kinds(), "the report of the part")
    cluster.run_command("recover", "--force", "--allow-data-loss")
    cluster.wait_until_healthy()
