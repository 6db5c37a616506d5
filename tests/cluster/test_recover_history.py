"""A restored log is never served as current, and `recover` brings back what a lost one had."""

import time

import pytest

from harness import disk_faults
from harness.api import build_timeline_path
from harness.commands import run_waybill, start_command, start_waybill
from harness.etcd import erase_etcd
from harness.events import assert_stored_once, make_batch, make_timeline
from harness.releases import get_release_binary
from harness.single_shard import NODE_NAMES, save_merged_part
from harness.slow_processes import delay_syncs
from harness.waiting import wait_until

CONTROL_NAMES = [f"{role}-{index}" for role in ("etcd", "coordinator") for index in range(3)]
MEMBER_NAMES = CONTROL_NAMES[:3]
JOURNAL_SYNC_TIMEOUT_SECONDS = 5
LOAD_MESSAGE = "restored the cluster state"


@pytest.fixture
def cluster(new_cluster):
    new_cluster.bring_up("--shards", 1)
    return new_cluster


def save_etcd(cluster):
    cluster.kill_processes(*MEMBER_NAMES)
    for name in MEMBER_NAMES:
        directory = cluster.get_data_directory(name)
        disk_faults.copy_directory(directory, directory.with_name("copy"))
    cluster.start_processes(*MEMBER_NAMES)


def restore_etcd(cluster, should_start_empty=False):
    """Stop every process, and start the control hosts on the copy."""
    cluster.kill_processes(*cluster.get_pids())
    if should_start_empty:
        load_count = cluster.read_log("coordinator-0").count(LOAD_MESSAGE)
        erase_etcd(cluster)
        cluster.start_processes("coordinator-0")
        wait_until(
            lambda: cluster.read_log("coordinator-0").count(LOAD_MESSAGE) > load_count,
            "the load of the empty log",
        )
        cluster.kill_processes(*MEMBER_NAMES)
    for name in MEMBER_NAMES:
        directory = cluster.get_data_directory(name)
        disk_faults.copy_directory(directory.with_name("copy"), directory)
    cluster.start_processes(*(MEMBER_NAMES if should_start_empty else CONTROL_NAMES))


def get_status(cluster, node_name):
    api = cluster.get_api(node_name)
    wait_until(lambda: api.check_probe("/healthz"), f"the start of {node_name}")
    response = api.send_request("GET", "/v1/cluster")
    return response.parse_json() if response.status_code == 200 else {}


def wait_for_freeze(cluster):
    wait_until(lambda: get_status(cluster, "node-0").get("freeze_reason"), "the freeze")


@pytest.mark.parametrize("should_start_empty", [False, True])
def test_one_replica_does_not_serve_a_restored_log(cluster, should_start_empty):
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
    command_line = [get_release_binary(2), "recover", "--force", "--dir", cluster.directory]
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
