"""Faulty disks that count as healthy. The README's known issues describe each."""

import contextlib

import pytest

from harness.commands import BINARY_PATH
from harness.events import make_batch
from harness.failing_io import FailingIo
from harness.health import get_problems, wait_until_safe_to_stop
from harness.known_issues import mark_known_issue
from harness.operations import count_replicas, set_settings
from harness.single_shard import save_merged_part
from harness.upgrades import start_release_cluster
from harness.waiting import wait_until

TIMEOUT_SECONDS = 20  # Four times the timeout of the disk probe.


@pytest.fixture
def failing_io(new_cluster, tmp_path):
    """Depends on new_cluster, so that the hangs end before the cluster stops."""
    control = FailingIo(tmp_path / "rule")
    yield control
    with contextlib.suppress(FileNotFoundError):
        control.stop_failures()


def hang_part_reads_on_node_0(cluster, failing_io, call):
    save_merged_part(cluster, event_count=5000)
    wait_until_safe_to_stop(cluster, "node-1")
    failing_io.start_hanging(call, "*/node-0/data/parts/*")


def get_stop_response(cluster, gateway_name):
    return cluster.get_api(gateway_name).get_response("/v1/nodes/node-1/safe-to-stop")


def is_disk_reported(cluster):
    return b"node-0 has an unreliable disk" in get_stop_response(cluster, "node-0").body


@pytest.fixture
def mixed_cluster(new_cluster, failing_io):
    """A cluster of release 2 whose only upgraded process, node-0, has an unreliable disk."""
    start_release_cluster(new_cluster, 2, "--shards=1", "--spare-nodes=1")
    new_cluster.run_command("local", "stop", "node-0")
    new_cluster.run_command(
        "local", "start", "node-0", "--binary", BINARY_PATH, environment=failing_io.environment
    )
    new_cluster.wait_until_healthy()
    hang_part_reads_on_node_0(new_cluster, failing_io, "read")
    wait_until(lambda: is_disk_reported(new_cluster), "the unreliable disk")
    return new_cluster


@mark_known_issue("an older node ignores is_disk_unreliable")
def test_release_2_node_approves_no_stop_beside_an_unreliable_disk(mixed_cluster):
    assert not get_stop_response(mixed_cluster, "node-2").parse_json()["safe"]


@mark_known_issue("an older coordinator ignores is_disk_unreliable")
def test_release_2_coordinator_rebuilds_an_unreliable_disk(mixed_cluster):
    set_settings(mixed_cluster, rebuild_delay="3s")
    wait_until(lambda: count_replicas(mixed_cluster)["node-3"], "the rebuild", TIMEOUT_SECONDS)


@mark_known_issue("the disk probe reads only the first block of a part")
def test_stop_does_not_count_on_a_node_whose_reads_of_later_blocks_hang(new_cluster, failing_io):
    new_cluster.bring_up("--shards=1", environment=failing_io.environment)
    hang_part_reads_on_node_0(new_cluster, failing_io, "read_later_block")
    wait_until(
        lambda: not get_stop_response(new_cluster, "node-2").parse_json()["safe"],
        "the refusal to stop node-1",
        TIMEOUT_SECONDS,
    )


@mark_known_issue("only disk_error makes a replica count as unable to write")
def test_status_reports_an_outage_if_part_reads_hang_on_all_replicas(new_cluster, failing_io):
    new_cluster.bring_up("--shards=1", "--spare-nodes=1", environment=failing_io.environment)
    api = new_cluster.get_api("node-3")
    save_merged_part(new_cluster)
    failing_io.start_hanging("read", "*/node-[012]/data/parts/*")
    wait_until(lambda: api.post_events(make_batch(40)).status_code == 503, "a failed write")
    wait_until(
        lambda: (
            "shard_unwritable" in get_problems(new_cluster)
            or api.post_events(make_batch(40)).status_code == 200
        ),
        "shard_unwritable or a successful write",
        TIMEOUT_SECONDS,
    )
