"""etcd loses its data or returns with an old copy, and `waybill recover` rebuilds the log."""

import signal

from harness import disk_faults, rack_restart
from harness.api import build_timeline_path
from harness.commands import run_waybill_json, start_waybill
from harness.etcd import erase_etcd
from harness.etcd_health import wait_until_etcd_is_healthy
from harness.events import assert_stored_once, make_batch
from harness.recorded_load import record_load
from harness.waiting import wait_until


def wait_for_advice(cluster, member):
    """Wait until member of the status names the way out, and return that status."""

    def get_status():
        status = cluster.get_status()
        return status if "waybill recover" in (status[member] or "") else None

    status = wait_until(get_status, f"`waybill recover` in {member}")
    assert not status["healthy"]
    assert not any(shard["writable"] for shard in status["shards"])
    assert "waybill recover" in cluster.run_command("status").stdout
    return status


def describe_nodes(cluster, names):
    return [disk_faults.describe_directory(cluster.get_data_directory(name)) for name in names]


def test_erased_etcd_with_running_nodes(cluster):
    with record_load(cluster) as load:
        assert "nothing to recover" in cluster.run_command("recover", expected_exit_code=1).stderr
        events = load.make_events(1)
        token = load.save_events(events).exchange.body["token"]
        path = build_timeline_path(events[0].shipment_id)
        erase_etcd(cluster)
        wait_until_etcd_is_healthy(cluster)  # Until then, a member's pid is its launcher's.
        pids = cluster.get_pids()
        wait_for_advice(cluster, "freeze_reason")
        assert cluster.get_api().get_response(path, token=token).parse_json()["events"]

        result = cluster.run_json_command("recover")
        assert (result["epoch"], result["absent_nodes"]) == (2, [])
        assert cluster.get_pids() == pids
        assert cluster.get_api().get_response(path, token=token).parse_json()["events"]
    cluster.run_command("recover", expected_exit_code=1)


def test_erased_etcd_with_everything_restarted(cluster):
    processes = cluster.list_processes()
    nodes = cluster.list_processes("node")
    with record_load(cluster) as load:
        status = cluster.get_status()
        cluster.kill_processes(*processes)
        files = describe_nodes(cluster, nodes)
        erase_etcd(cluster)
        cluster.start_processes(*processes)
        wait_for_advice(cluster, "coordinator_error")
        assert describe_nodes(cluster, nodes) == files

        addresses = ",".join(entry["rpc_address"] for entry in status["coordinators"])
        seed_address = status["nodes"][0]["rpc_address"]
        run_waybill_json("recover", "--coordinators", addresses, "--seed", seed_address)
        load.wait_for_service()
        assert cluster.get_status()["cluster_id"] == status["cluster_id"]

        cluster.kill_processes(*processes)
        cluster.start_processes(*processes)


def test_etcd_restored_from_an_old_copy(cluster, tmp_path):
    members = cluster.list_processes("etcd")
    coordinators = cluster.list_processes("coordinator")
    with record_load(cluster) as load:
        cluster.kill_processes(*members)
        for name in members:
            disk_faults.copy_directory(cluster.get_data_directory(name), tmp_path / name)
        cluster.start_processes(*members)
        load.wait_for_service()

        cluster.kill_processes(*members, *coordinators)
        for name in members:
            disk_faults.copy_directory(tmp_path / name, cluster.get_data_directory(name))
        cluster.start_processes(*members, *coordinators)
        wait_for_advice(cluster, "freeze_reason")
        with load.expect_quorum_outage([0, 1]):
            cluster.kill_processes(*coordinators)
            cluster.start_processes(*coordinators)
            wait_for_advice(cluster, "freeze_reason")
        assert cluster.run_json_command("recover")["epoch"] == 2


def test_absent_replicas_return_later(cluster):
    first_replicas, second_replicas = (cluster.list_replica_nodes(index) for index in (0, 1))
    killed_name, paused_name = first_replicas[0], second_replicas[0]
    with record_load(cluster) as load:
        erase_etcd(cluster)
        cluster.kill_processes(killed_name, first_replicas[1])
        with cluster.pause_processes(paused_name):
            refusal = cluster.run_command("recover", "--timeout=10", expected_exit_code=1).stderr
            assert "more than one replica that is not intact" in refusal
            assert f"{first_replicas[1]} did not answer" in refusal

            cluster.start_processes(first_replicas[1])
            # The restarted replica cannot show that its directory is current.
            result = cluster.run_json_command("recover", "--grace=1", "--allow-absent")
            assert sorted(result["absent_nodes"]) == sorted([killed_name, paused_name])
            load.wait_for_service()
        cluster.start_processes(killed_name)


def test_erased_etcd_after_a_split_and_during_a_replacement(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    rack = cluster.list_processes("node")["node-1"]["rack"]
    spare_name = cluster.run_json_command("local", "add-node", "--rack", rack)["name"]
    cluster.run_command("settings", "set", "max_concurrent_seeds", 1)
    events = make_batch(6000)
    cluster.get_api().save_events(events[:2000])
    # This node keeps the topology and the journal from before the split.
    cluster.kill_processes("node-2")
    old_directory = cluster.directory.parent / "node-2-copy"
    disk_faults.copy_directory(cluster.get_data_directory("node-2"), old_directory)
    cluster.start_processes("node-2")
    cluster.wait_until_healthy()
    cluster.run_command("shard", "split", cluster.get_status()["shards"][0]["id"], "--wait")
    cluster.get_api().save_events(events[2000:4000])
    cluster.run_command("node", "replace", "node-1", spare_name)
    cluster.get_api().save_events(events[4000:])
    erase_etcd(cluster)
    cluster.kill_processes("node-2")
    disk_faults.copy_directory(old_directory, cluster.get_data_directory("node-2"))
    cluster.start_processes("node-2")

    assert cluster.run_json_command("recover")["absent_nodes"] == []
    assert_stored_once(cluster.get_api().export_events(), events)
    assert cluster.run_json_command("operations", "list")["operations"] == []
    assert cluster.run_json_command("settings", "get")["max_concurrent_seeds"] == 1

    cluster.wait_until_healthy()
    cluster.run_command("node", "replace", "node-1", spare_name, "--wait")
    expected_nodes = sorted(["node-0", "node-2", spare_name])
    assert [sorted(cluster.list_replica_nodes(index)) for index in (0, 1)] == [expected_nodes] * 2
    cluster.run_command("verify")
    assert_stored_once(cluster.get_api().export_events(), events)


def test_interrupted_recovery_of_many_parts(cluster, tmp_path):
    data = rack_restart.generate_parts(cluster, 2500)
    erase_etcd(cluster)
    # With --force, a run also starts over if the last one finished before its signal arrived.
    arguments = ("recover", "--force", "--dir", cluster.directory)
    for step in ("restarting the nodes", "writing the manifests"):
        with start_waybill(tmp_path / "recover", *arguments) as command:
            wait_until(lambda step=step: step in command.read_stderr(), step)
            command.process.send_signal(signal.SIGKILL)
    result = run_waybill_json(*arguments)
    assert (result["part_count"], result["row_count"]) == (2 * 2500, data.row_count)
    rack_restart.check_data(cluster, data, 0)
    assert [node["quarantined_parts"] for node in cluster.get_status()["nodes"]] == [0] * 6


def test_init_after_a_loss_halts_the_nodes_unchanged(cluster):
    cluster.get_api().save_events(make_batch(500))
    status = cluster.get_status()
    nodes = cluster.list_processes("node")
    coordinators = cluster.list_processes("coordinator")
    cluster.kill_processes(*nodes, *coordinators)
    files = describe_nodes(cluster, nodes)
    erase_etcd(cluster)
    cluster.start_processes(*coordinators)
    new_cluster_id = run_waybill_json(
        *("init", "--shards=2"),
        "--coordinators=" + ",".join(entry["rpc_address"] for entry in status["coordinators"]),
        "--nodes=" + ",".join(f"{name}:{node['rack']}" for name, node in nodes.items()),
    )["cluster_id"]
    cluster.start_processes(*nodes)
    wait_until(lambda: cluster.get_pids().keys().isdisjoint(nodes), "the exit of the nodes")
    last_line = cluster.read_log("node-0").splitlines()[-1]
    for text in (status["cluster_id"], new_cluster_id, "waybill recover"):
        assert text in last_line
    assert describe_nodes(cluster, nodes) == files

    cluster.kill_processes(*coordinators)
    erase_etcd(cluster)
    cluster.start_processes(*coordinators, *nodes)
    assert cluster.run_json_command("recover")["row_count"] == 500
    assert cluster.get_api().count_events() == 500


def test_reads_and_status_without_coordinators_or_etcd(cluster):
    with record_load(cluster) as load:
        for role in ("coordinator", "etcd"):
            events = load.make_events(1)
            token = load.save_events(events).exchange.body["token"]
            names = cluster.list_processes(role)
            cluster.kill_processes(*names)
            api, path = cluster.get_api(), build_timeline_path(events[0].shipment_id)
            # Each refusal takes most of the second that an earlier coordinator answer is good for.
            for _ in range(2):
                api.send_request("GET", path, consistency="strong").parse_error(503)
            assert api.get_response(path, token=token).parse_json()["events"]
            assert api.get_response(path).parse_json()["events"]
            status = cluster.get_status()
            assert status["coordinator_error"] and not status["healthy"]
            assert all(shard["row_count"] > 0 for shard in status["shards"])
            cluster.start_processes(*names)
            load.wait_for_service()
