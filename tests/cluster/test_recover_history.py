"""A restored log is never served as current, and `recover` brings back what a lost one had."""

import time

import pytest

from harness import disk_faults
from harness.api import build_timeline_path
from harness.commands import run_waybill, start_command, start_waybill
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch, make_timeline
from harness.health import get_problems
from harness.log_rollback import (
    CONTROL_NAMES,
    lose_write_without_a_witness,
    restore_etcd,
    roll_back_both_holders,
    save_etcd,
)
from harness.releases import get_previous_binary
from harness.single_shard import NODE_NAMES, save_merged_part
from harness.slow_processes import delay_syncs
from harness.waiting import wait_until

JOURNAL_SYNC_TIMEOUT_SECONDS = 5
MAX_RECORDS_PER_READ = 64  # Of a coordinator, from etcd.


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def get_status(cluster, node_name):
    api = cluster.get_api(node_name)
    wait_until(lambda: api.check_probe("/healthz"), f"the start of {node_name}")
    response = api.send_request("GET", "/v1/cluster")
    return response.parse_json() if response.status_code == 200 else {}


def wait_for_freeze(cluster):
    wait_until(lambda: get_status(cluster, "node-0").get("freeze_reason"), "the freeze")


@pytest.mark.parametrize("should_start_empty", [False, True])
def test_one_replica_does_not_serve_a_restored_log(cluster, should_start_empty):
    assert_restored_log_is_not_served(cluster, should_start_empty)


def assert_restored_log_is_not_served(cluster, should_start_empty):
    for _ in range(MAX_RECORDS_PER_READ if should_start_empty else 0):
        cluster.get_api().save_events(make_batch(1))
    cluster.run_command("local", "stop", "node-2")
    save_etcd(cluster)
    events = make_timeline(5)
    token = cluster.get_api().save_events(events)["token"]
    cluster.run_command("local", "stop", "node-0", "node-1")
    restore_etcd(cluster, should_start_empty)
    cluster.start_processes("node-2")
    wait_until(
        lambda: any(
            node["name"] == "node-2" and node["state"] == "up"
            for node in get_status(cluster, "node-2").get("nodes", [])
        ),
        "a heartbeat of node-2",
    )
    path = build_timeline_path(events[0]["shipment_id"])
    api = cluster.get_api("node-2")
    for parameters in [{"consistency": "strong"}, {}, {"token": token}]:
        api.send_request("GET", path, **parameters).parse_error(503)

    cluster.start_processes("node-0", "node-1")
    wait_for_freeze(cluster)
    cluster.run_command("recover")
    assert len(api.get_response(path, token=token).parse_json()["events"]) == len(events)
    assert api.save_events(make_batch(1))["token"] > token


def test_strong_read_notices_a_restored_log_beside_lost_journal_entries(cluster):
    events, _ = lose_write_without_a_witness(cluster)
    path = build_timeline_path(events[0]["shipment_id"])
    response = cluster.get_api().send_request("GET", path, consistency="strong")
    assert response.status_code == 200
    assert len(response.parse_json()["events"]) == len(events)


def test_token_of_a_lost_history_is_refused_until_a_recovery(cluster):
    events, token = lose_write_without_a_witness(cluster)
    api, path = cluster.get_api(), build_timeline_path(events[0]["shipment_id"])
    wait_until(lambda: api.save_events(make_batch(1))["token"][:32] > token, "a later log index")
    error = api.send_request("GET", path, token=token).parse_error(400)
    assert "recover --force" in error["message"]

    cluster.run_command("recover", "--force")
    assert len(api.get_response(path, token=token).parse_json()["events"]) == len(events)


def test_token_beyond_a_restored_log_is_refused_without_a_coordinator(cluster):
    events, token = lose_write_without_a_witness(cluster)
    api, new_events = cluster.get_api(), make_timeline(5)
    new_token = api.save_events(new_events)["token"]
    cluster.kill_processes(*CONTROL_NAMES[3:])

    def raise_index(old_token):
        return f"{old_token[:16]}{int(old_token[16:32], 16) + 1_000_000:016x}{old_token[32:]}"

    # As if it were from a later write to another shard, of which these replicas have not heard.
    path = build_timeline_path(new_events[0]["shipment_id"])
    response = api.get_response(path, token=raise_index(new_token))
    assert len(response.parse_json()["events"]) == len(new_events)
    # As if the lost history had been longer, so that the restored log is still below the token.
    path = build_timeline_path(events[0]["shipment_id"])
    for consistency in ("bounded", "stale"):
        response = api.send_request("GET", path, token=raise_index(token), consistency=consistency)
        assert response.status_code in (400, 503)


def test_token_stays_valid_across_restarts_of_all_processes(cluster):
    api, events = cluster.get_api(), make_timeline(5)
    token = api.save_events(events)["token"]
    cluster.kill_processes(*cluster.get_pids())
    cluster.bring_up()
    path = build_timeline_path(events[0]["shipment_id"])
    assert len(api.get_response(path, token=token).parse_json()["events"]) == len(events)


@pytest.mark.parametrize("remedy", ["empty directory", "recover"])
def test_status_names_the_remedies_for_a_shard_without_enough_witnesses(cluster, remedy):
    name = cluster.run_json_command("local", "add-node", "--rack", "rack-1")["name"]
    cluster.run_command("replica", "add", "--shard", 1, "--node", name, "--wait")
    events = make_batch(100)
    with cluster.pause_processes("node-1", name):
        cluster.get_api().save_events(events)
    cluster.kill_processes("node-1", name, *CONTROL_NAMES[3:])
    cluster.start_processes(*CONTROL_NAMES[3:])
    problem = wait_until(lambda: get_problems(cluster).get("shard_unconfirmed"), "the problem")
    assert "recover --force --allow-data-loss" in problem["remedy"]
    if remedy == "recover":
        cluster.run_command("recover", "--force", "--allow-data-loss", "--grace=1")
    else:
        disk_faults.wipe_directory(cluster.get_data_directory(name))
        cluster.start_processes(name)
    wait_until(
        lambda: (
            cluster.get_api().send_request("GET", "/v1/export", consistency="strong").status_code
            == 200
        ),
        "a strong read",
    )
    assert_stored_once(cluster.get_api().export_events(), events)


def test_status_does_not_advise_a_recovery_from_one_replica(cluster):
    events = make_batch(100)
    with cluster.pause_processes("node-2"):
        cluster.get_api().save_events(events)
    cluster.kill_processes("node-1", "node-2", *CONTROL_NAMES[3:])
    cluster.start_processes(*CONTROL_NAMES[3:])
    problem = wait_until(lambda: get_problems(cluster).get("shard_unconfirmed"), "the problem")
    assert "empty data directory" in problem["remedy"] and "recover" not in problem["remedy"]
    for name in ("node-1", "node-2"):
        disk_faults.wipe_directory(cluster.get_data_directory(name))
    cluster.bring_up()
    assert_stored_once(cluster.get_api().export_events(), events)


def test_recover_notices_an_emptied_holder_beside_an_old_copy(cluster, tmp_path):
    events = make_batch(200)
    cluster.get_api().save_events(events[:100])
    cluster.wait_until_healthy()
    cluster.run_command("local", "stop", "node-0", "node-2")
    disk_faults.copy_directory(cluster.get_data_directory("node-0"), tmp_path / "old")
    cluster.start_processes("node-0")
    wait_until(cluster.get_api().is_ready, "the readiness of node-0")
    cluster.get_api().save_events(events[100:])
    cluster.kill_processes("node-0", "node-1")
    disk_faults.copy_directory(cluster.get_data_directory("node-0"), tmp_path / "current")
    disk_faults.copy_directory(tmp_path / "old", cluster.get_data_directory("node-0"))
    disk_faults.wipe_directory(cluster.get_data_directory("node-1"))
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    refusal = cluster.run_command("recover", expected_exit_code=1).stderr
    assert "node-1 was emptied" in refusal and "--allow-absent" in refusal

    cluster.kill_processes("node-0")
    disk_faults.copy_directory(tmp_path / "current", cluster.get_data_directory("node-0"))
    cluster.start_processes("node-0")
    cluster.run_command("recover", "--allow-absent")
    assert_stored_once(cluster.get_api().export_events(), events)


def lose_etcd_and_damage_a_part(cluster, damaged_names):
    """Stop the nodes, and return the events of the part and the path of its first copy."""
    events, paths = save_merged_part(cluster)
    cluster.run_command("local", "stop", *NODE_NAMES)
    for name, path in zip(NODE_NAMES, paths, strict=True):
        if name in damaged_names:
            disk_faults.flip_bit(path, 100)
        # A restore of the merge's inputs would read the part.
        for segment_path in cluster.get_data_directory(name).glob("segments/*"):
            segment_path.write_bytes(bytes(segment_path.stat().st_size))
    erase_etcd(cluster)
    return events, paths[0]


def test_recover_fails_for_a_damaged_part_that_no_restore_reads(cluster):
    _, path = lose_etcd_and_damage_a_part(cluster, NODE_NAMES)
    cluster.start_processes(*NODE_NAMES)
    result = cluster.run_command("recover", expected_exit_code=1)
    assert path.stem in result.stderr and "the log is recovered" in result.stderr
    assert "recover --force --allow-data-loss" in result.stderr

    result = cluster.run_command("recover", "--force", "--allow-data-loss")
    assert "accepting a loss" in result.stderr
    cluster.wait_until_healthy()


def test_recover_notices_that_both_holders_are_old_copies(cluster, tmp_path):
    roll_back_both_holders(cluster, tmp_path)
    erase_etcd(cluster)
    cluster.kill_processes("coordinator-0")  # `recover` asks it first, and it loses its state.
    cluster.start_processes("coordinator-0", *NODE_NAMES)
    assert "old copies" in cluster.run_command("recover", expected_exit_code=1).stderr
    assert "accepting a loss" in cluster.run_command("recover", "--allow-data-loss").stderr
    cluster.wait_until_healthy()
    assert cluster.get_api().count_events() == 1


def test_recover_notices_two_old_copies_after_a_restart_of_all_coordinators(cluster, tmp_path):
    roll_back_both_holders(cluster, tmp_path)
    cluster.kill_processes(*CONTROL_NAMES)
    erase_etcd(cluster)
    cluster.start_processes(*CONTROL_NAMES[3:], *NODE_NAMES)
    assert "old copies" in cluster.run_command("recover", expected_exit_code=1).stderr
    assert "accepting a loss" in cluster.run_command("recover", "--allow-data-loss").stderr
    cluster.wait_until_healthy()
    cluster.run_command("recover", "--force")  # The accepted loss is not reported again.


def test_recover_restores_an_insert_that_no_journal_lists(cluster, tmp_path):
    roll_back_both_holders(cluster, tmp_path, "manifests")
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    cluster.run_command("recover")
    cluster.wait_until_healthy()
    assert cluster.get_api().count_events() == 2


def test_recover_accepts_the_loss_of_a_part_that_only_its_final_read_finds(cluster):
    lose_etcd_and_damage_a_part(cluster, NODE_NAMES)
    cluster.start_processes(*NODE_NAMES)
    assert "accepting a loss" in cluster.run_command("recover", "--allow-data-loss").stderr
    cluster.wait_until_healthy()
    new_events = make_batch(10)
    cluster.get_api().save_events(new_events)
    stored_ids = {event["shipment_id"] for event in cluster.get_api().export_events()}
    assert stored_ids >= {event["shipment_id"] for event in new_events}


def test_lost_change_of_an_idle_cluster_freezes_the_log(cluster):
    save_etcd(cluster)
    cluster.wait_until_healthy()
    topology_paths = [cluster.get_data_directory(name) / "TOPOLOGY" for name in NODE_NAMES]
    old_contents = [path.read_bytes() for path in topology_paths]
    cluster.run_command("settings", "set", "max_concurrent_seeds", 7)
    for path, contents in zip(topology_paths, old_contents, strict=True):
        wait_until(lambda path=path, old=contents: path.read_bytes() != old, f"a new {path}")
    restore_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    wait_for_freeze(cluster)
    cluster.run_command("recover")
    assert cluster.run_json_command("settings", "get")["max_concurrent_seeds"] == 7


def test_late_holder_that_no_surveyed_node_knew_inserts_its_events(cluster):
    events = make_batch(200)
    cluster.get_api().save_events(events[:100])
    cluster.wait_until_healthy()
    cluster.run_command("local", "stop", "node-1", "node-2")
    old_directory = cluster.directory.parent / "copy"
    disk_faults.copy_directory(cluster.get_data_directory("node-1"), old_directory)
    cluster.start_processes("node-1")
    late_name = cluster.run_json_command("local", "add-node", "--rack", "rack-3")["name"]
    cluster.run_command("replica", "add", "--shard", 1, "--node", late_name, "--wait")
    cluster.run_command("local", "stop", "node-1")
    cluster.get_api().save_events(events[100:])
    cluster.kill_processes("node-0", late_name, *CONTROL_NAMES[3:])
    disk_faults.wipe_directory(cluster.get_data_directory("node-0"))
    disk_faults.copy_directory(old_directory, cluster.get_data_directory("node-1"))
    erase_etcd(cluster)
    cluster.start_processes("node-1", "node-2", *CONTROL_NAMES[3:])
    cluster.run_command("recover", "--grace=1", "--allow-data-loss")
    cluster.start_processes("node-0")
    # This one takes the id of the late node.
    cluster.run_command("local", "add-node", "--rack", "rack-4")

    cluster.start_processes(late_name)
    wait_until(lambda: cluster.get_status()["shards"][0]["row_count"] == len(events), "every event")
    cluster.kill_processes(late_name)
    cluster.start_processes(late_name)
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), events)


def test_running_replicas_show_that_they_are_current(cluster):
    events = make_batch(100)
    cluster.get_api().save_events(events)
    cluster.wait_until_healthy()
    cluster.kill_processes("node-2")
    erase_etcd(cluster)
    assert cluster.run_json_command("recover", "--grace=1")["absent_nodes"] == ["node-2"]
    assert_stored_once(cluster.get_api().export_events(), events)


def test_recover_names_a_part_whose_copies_are_all_damaged(cluster):
    old_events, paths = save_merged_part(cluster)
    # Inserting these again needs a search of the damaged part for duplicates.
    events = [{**event, "event_id": f"later-{index}"} for index, event in enumerate(old_events)]
    cluster.get_api().save_events(events)
    cluster.run_command("local", "stop", *NODE_NAMES)
    for path in paths:
        for offset in range(path.stat().st_size // 8, path.stat().st_size // 2, 64):
            disk_faults.flip_bit(path, offset)
    erase_etcd(cluster)
    cluster.start_processes(*NODE_NAMES)
    result = cluster.run_command("recover", "--timeout=10", expected_exit_code=1)
    assert paths[0].stem in result.stderr and "--allow-data-loss" in result.stderr

    cluster.run_command("recover", "--force", "--allow-data-loss")
    stored_events = cluster.get_api().export_events()
    later_events = [event for event in stored_events if event.get("event_id")]
    assert_stored_once(later_events, events)


def test_merged_part_outlasts_a_journal_sync_that_hangs(cluster):
    """After a power loss, a journal that lists a deleted part would look like a loss."""
    cluster.run_command("local", "stop", *NODE_NAMES)
    (cluster.directory / "node.toml").write_text("merge_fan_in = 2\n")
    cluster.bring_up()
    _, paths = save_merged_part(cluster)
    [journal_path] = cluster.get_data_directory("node-0").glob("manifests/*")

    with delay_syncs([cluster.get_pids()["node-0"]], 600_000_000, journal_path):
        for event_count in (1, 999):
            cluster.get_api().save_events(make_batch(event_count))
        wait_until(lambda: not paths[1].exists(), "the deletion of node-1's copy")
        time.sleep(2 * JOURNAL_SYNC_TIMEOUT_SECONDS + 2)  # One sync for each of the two merges.
        assert paths[0].exists()
    wait_until(lambda: not paths[0].exists(), "the deletion of node-0's copy")


def test_operation_ids_are_not_reused_after_a_recovery(cluster):
    assert_operation_ids_are_not_reused(cluster)


def assert_operation_ids_are_not_reused(cluster):
    old_id = cluster.run_json_command("shard", "split", 1, "--wait")["id"]
    erase_etcd(cluster)
    cluster.run_command("recover")
    cluster.wait_until_healthy()
    shard_id = cluster.get_status()["shards"][0]["id"]
    assert cluster.run_json_command("shard", "split", shard_id, "--wait")["id"] > old_id
    cluster.run_command("operations", "wait", old_id, expected_exit_code=1)


def test_recover_forgets_a_coordinator_that_a_new_host_replaces(cluster, tmp_path):
    processes = cluster.list_processes()
    new_address = f"127.0.0.1:{cluster.base_port + 92}"
    addresses = [new_address, *(processes[name]["rpc_address"] for name in CONTROL_NAMES[4:])]
    cluster.kill_processes("coordinator-0")
    erase_etcd(cluster)
    with start_waybill(
        *(tmp_path / "new", "coordinator", "--name=new", "--rack=rack-0"),
        *(f"--listen={new_address}", f"--etcd={processes['etcd-0']['http_url']}"),
    ):
        seed_address = processes["node-0"]["rpc_address"]
        run_waybill("recover", "--coordinators", ",".join(addresses), "--seed", seed_address)
        expected_names = {"new", "coordinator-1", "coordinator-2"}
        wait_until(
            lambda: (
                {entry["name"] for entry in cluster.get_status()["coordinators"]} == expected_names
            ),
            f"the coordinators {expected_names}",
        )
        cluster.wait_until_healthy()


def test_recover_of_an_older_release_does_not_freeze_the_log(cluster):
    command_line = [get_previous_binary(), "recover", "--force", "--dir", cluster.directory]
    with start_command(cluster.directory.parent / "recover", command_line) as command:
        command.wait_for_exit(1)
    assert not cluster.get_status()["freeze_reason"]
    cluster.get_api().save_events(make_batch(1))


def test_delayed_settings_request_cannot_undo_a_later_one(cluster):
    api = cluster.get_api()
    revision = api.get_response("/v1/settings", with_revision="true").parse_json()["revision"]
    cluster.run_command("settings", "set", "maintenance_mode", "false")
    delayed_request = {"maintenance_mode": True, "revision": revision}
    assert "revision" in api.run_query("/v1/settings", delayed_request).parse_error(400)["message"]
    assert cluster.run_json_command("settings", "get")["maintenance_mode"] is False
