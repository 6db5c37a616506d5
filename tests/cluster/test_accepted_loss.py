"""A part without an intact copy, and merges that always fail."""

import pytest

from harness.backups import export_lines
from harness.commands import run_tool
from harness.disk_faults import compute_digest, copy_directory, flip_bit, list_part_files
from harness.events import assert_stored_once, make_batch
from harness.operations import (
    add_node_beside,
    run_operation,
    save_bulk_events,
    submit_operation,
    wait_for_operation,
)
from harness.power_loss import find_skip_reason
from harness.prometheus import sum_samples
from harness.scenarios import wait_for_quarantine
from harness.waiting import wait_until

NODE_NAMES = ["node-0", "node-1", "node-2"]
SKIP_REASON = find_skip_reason()


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def list_replicas(cluster):
    return cluster.get_status()["shards"][0]["replicas"]


def get_refusal(cluster, *arguments):
    return cluster.run_command("accept-loss", "--shard=1", *arguments, expected_exit_code=1).stderr


def damage_every_copy(cluster):
    """Damage one block of the only part file on the stopped nodes, and let them find that out."""
    for name in NODE_NAMES:
        [path] = list_part_files(cluster.get_data_directory(name))
        flip_bit(path, path.stat().st_size // 4)
    cluster.start_processes(*NODE_NAMES)

    def is_unavailable():
        cluster.get_api().run_query("/v1/verify", {})
        return all(replica["unavailable_parts"] for replica in list_replicas(cluster))

    wait_until(cluster.get_api().is_ready, "node-0")
    wait_until(is_unavailable, "the quarantine of every copy")


def test_accepted_loss_salvages_events_and_unblocks_the_shard(cluster, tmp_path):
    events = save_bulk_events(cluster)
    all_lines = export_lines(cluster)
    [part] = cluster.list_parts(0)
    assert "holds part" in get_refusal(cluster, part["id"], "--yes")
    assert "holds each part" in get_refusal(cluster, "--yes")
    assert "not a part id" in get_refusal(cluster, "abc", "--yes")
    cluster.run_command("local", "stop", *NODE_NAMES)
    damage_every_copy(cluster)
    assert "accept-loss --shard 1" in cluster.run_command("status", expected_exit_code=None).stdout
    assert "--yes" in get_refusal(cluster)
    response = cluster.get_api().run_query("/v1/parts/accept-loss", {"shard": 1})
    assert [lost["id"] for lost in response.parse_json(409)["parts"]] == [part["id"]]
    cluster.kill_processes("node-2")
    assert '"node-2" may hold a copy' in get_refusal(cluster, "--yes")
    cluster.start_processes("node-2")
    wait_until(cluster.get_api("node-2").is_ready, "node-2")
    new_name = add_node_beside(cluster, "node-2")
    operation_id = submit_operation(cluster, "node", "replace", "node-2", new_name)
    wait_until(
        lambda: sum(len(replica["unavailable_parts"]) for replica in list_replicas(cluster)) == 4,
        "a fourth replica",
    )

    report = cluster.run_json_command("accept-loss", "--shard=1", "--yes")
    lines = export_lines(cluster)
    assert [lost["id"] for lost in report["parts"]] == [part["id"]]
    assert lines < all_lines and len(lines) > 0.9 * len(events)
    assert (report["salvaged_events"], report["lost_events"]) == (
        len(lines),
        len(all_lines - lines),
    )
    wait_for_operation(cluster, operation_id)
    assert run_operation(cluster, "backup", tmp_path / "backups")["backup"]["events"] == len(lines)
    cluster.get_api().save_events(events)
    assert export_lines(cluster) == all_lines


def test_verify_fails_while_a_part_is_pending(cluster):
    save_bulk_events(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    damage_every_copy(cluster)
    [part] = cluster.run_json_command("accept-loss", "--shard=1", "--dry-run")["parts"]
    body = {"shard": 1, "parts": [part["id"]], "confirm": True}
    assert not cluster.get_api().run_query("/v1/parts/accept-loss", body).parse_json()["finished"]
    cluster.run_command("verify", expected_exit_code=1)
    cluster.run_command("accept-loss", "--shard=1", "--yes")
    cluster.run_command("verify")


def test_copy_that_returns_after_the_loss_is_quarantined(cluster, tmp_path):
    save_bulk_events(cluster)
    all_lines = export_lines(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    data_directory, old_directory = cluster.get_data_directory("node-1"), tmp_path / "old"
    copy_directory(data_directory, old_directory)
    damage_every_copy(cluster)
    assert cluster.run_json_command("accept-loss", "--shard=1", "--yes")["lost_events"] > 0

    cluster.run_command("local", "down")
    copy_directory(old_directory, data_directory)
    cluster.bring_up()
    wait_for_quarantine(
        cluster, "node-1", [compute_digest(path) for path in list_part_files(old_directory)]
    )
    cluster.run_command("quarantine", "restore", "--node=node-1")
    assert export_lines(cluster) == all_lines


@pytest.mark.skipif(SKIP_REASON is not None, reason=str(SKIP_REASON))
def test_failing_merge_is_reported_and_retried(cluster):
    def list_affected_nodes():
        return [row["node"] for row in list_replicas(cluster) if row["unmergeable_parts"]]

    paths = [cluster.get_data_directory(name) / "staging" for name in NODE_NAMES]
    api, events = cluster.get_api(), make_batch(30)
    run_tool("chattr", "+i", *paths)
    try:
        api.save_events(events[:10])
        api.save_events(events[10:20])
        name = wait_until(list_affected_nodes, "unmergeable parts")[0]
        metrics = cluster.get_api(name).get_response("/metrics").body.decode()
        assert sum_samples(metrics, "waybill_replica_unmergeable_parts") == 2
        assert "cannot merge" in cluster.run_command("status", expected_exit_code=None).stdout
        api.save_events(events[20:])
    finally:
        run_tool("chattr", "-i", *paths)
    wait_until(lambda: any(part["level"] > 0 for part in cluster.list_parts(0)), "a merge")
    assert_stored_once(api.export_events(), events)
