"""Open bugs beside faulty disks. The README's known issues describe each."""

import contextlib
import os

import pytest

from harness.commands import BINARY_PATH
from harness.events import make_event, make_shipment_id
from harness.failing_io import FailingIo
from harness.health import wait_until_safe_to_stop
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


def hang_part_reads_on_node_0(cluster, failing_io):
    save_merged_part(cluster, event_count=5000)
    wait_until_safe_to_stop(cluster, "node-1")
    failing_io.start_hanging("read", "*/node-0/data/parts/*")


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
    hang_part_reads_on_node_0(new_cluster, failing_io)
    wait_until(lambda: is_disk_reported(new_cluster), "the unreliable disk")
    return new_cluster


@mark_known_issue("an older node ignores is_disk_unreliable")
def test_release_2_node_approves_no_stop_beside_an_unreliable_disk(mixed_cluster):
    assert not get_stop_response(mixed_cluster, "node-2").parse_json()["safe"]


@mark_known_issue("an older coordinator ignores is_disk_unreliable")
def test_release_2_coordinator_rebuilds_an_unreliable_disk(mixed_cluster):
    set_settings(mixed_cluster, rebuild_delay="3s")
    wait_until(lambda: count_replicas(mixed_cluster)["node-3"], "the rebuild", TIMEOUT_SECONDS)


@mark_known_issue("insert parts stay in memory until a merge, so the writer limits their size")
def test_shard_accepts_writes_while_all_merges_fail(new_cluster, failing_io):
    new_cluster.bring_up("--shards", 1, environment=failing_io.environment)
    api = new_cluster.get_api()
    failing_io.start_failures("open", "EIO", "*/data/staging/0*")
    for _ in range(150):
        events = [make_event(make_shipment_id(), text=os.urandom(100_000).hex()) for _ in range(10)]
        assert b"waiting for a merge" not in api.post_events(events).body
