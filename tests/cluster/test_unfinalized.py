"""With every process on the current release, cluster version 3 loses nothing that 4 keeps."""

import pytest

from harness.api import build_timeline_path
from harness.backups import export_lines
from harness.log_rollback import lose_write_without_a_witness
from harness.operations import save_bulk_events
from harness.single_shard import NODE_NAMES
from harness.upgrades import finalize_upgrade, replace_binary, start_previous_release
from harness.waiting import wait_until
from test_accepted_loss import damage_every_copy, get_refusal


@pytest.fixture
def cluster(new_cluster):
    start_previous_release(new_cluster, "--shards", 1)
    replace_binary(new_cluster)
    return new_cluster


def is_safe_to_stop(cluster, name):
    result = cluster.run_command("node", "safe-to-stop", name, expected_exit_code=None)
    return result.returncode == 0


def test_accept_loss_is_refused_until_the_finalize(cluster):
    events = save_bulk_events(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    damage_every_copy(cluster)
    cluster.run_command("accept-loss", "--shard=1", "--dry-run")
    assert "waybill upgrade finalize" in get_refusal(cluster, "--yes")
    cluster.run_command("export", "--timeout=1", expected_exit_code=1)
    # Otherwise the upgrade that the finalize needs could not proceed.
    wait_until(lambda: is_safe_to_stop(cluster, "node-0"), "the approval of a stop")

    finalize_upgrade(cluster)
    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    assert len(export_lines(cluster)) == report["salvaged_events"] > 0.9 * len(events)


def test_strong_read_has_a_write_that_a_restored_log_lacks(cluster):
    events, _ = lose_write_without_a_witness(cluster)
    path = build_timeline_path(events[0]["shipment_id"])
    response = cluster.get_api().get_response(path, consistency="strong")
    assert len(response.parse_json()["events"]) == len(events)
