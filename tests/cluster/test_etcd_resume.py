"""Two etcd members without the third: they resume only if the nodes prove their log complete."""

import json

import pytest

from harness.etcd import EtcdMembers
from harness.events import assert_stored_once, make_batch
from harness.recorded_load import record_load
from harness.upgrades import replace_binary, start_previous_release
from harness.waiting import wait_until

PROOF_MESSAGE = "the log lacks nothing acknowledged"


def list_rack_processes(cluster, rack_index):
    processes = cluster.list_processes()
    rack = processes[f"etcd-{rack_index}"]["rack"]
    return [name for name, process in processes.items() if process["rack"] == rack]


def wait_for_remedy(cluster, expected_cause):
    def has_remedy():
        text = cluster.run_command("status", expected_exit_code=None).stdout
        return expected_cause in text and "--force-start" in text

    wait_until(has_remedy, f"a status with {expected_cause!r} and the remedy")
    assert "--force-start" in json.dumps(
        cluster.run_json_command("status", expected_exit_code=None)
    )


def assert_cluster_stores(cluster, expected_events):
    cluster.wait_until_healthy()
    assert_stored_once(cluster.get_api().export_events(), expected_events)


def test_rack_restarts_while_a_control_host_is_absent(cluster, members):
    with record_load(cluster) as load:
        cluster.kill_processes("etcd-0", "coordinator-0")
        for rack_index in (1, 2):
            load.wait_for_service()
            names = list_rack_processes(cluster, rack_index)
            # etcd stops first, so the rack's writers stop with parts of unknown outcome.
            cluster.kill_processes(f"etcd-{rack_index}")
            cluster.run_command("local", "stop", *names)
            cluster.start_processes(*names)
            members.wait_for_message(f"etcd-{rack_index}", PROOF_MESSAGE)
            for name in cluster.list_processes("node"):
                wait_until(cluster.get_api(name).is_ready, f"the readiness of {name}")
        load.wait_for_service()
        cluster.bring_up()


@pytest.mark.parametrize("state", ["intact", "old", "empty"])
def test_control_hosts_crash_and_two_return(cluster, members, state):
    """No coordinator knows a node's address, and only etcd-2 is sure to have the whole log."""
    with record_load(cluster) as load:
        old_directory = members.save_directory("etcd-1") if state == "old" else None
        cluster.kill_processes("etcd-0")
        load.wait_for_service()
        cluster.kill_processes("etcd-1", "etcd-2", *cluster.list_processes("coordinator"))
        if state != "intact":
            members.replace_directory("etcd-1", old_directory)
        cluster.start_processes("etcd-1", "etcd-2", "coordinator-1", "coordinator-2")
        load.wait_for_service()
        cluster.bring_up()


def test_cold_start_waits_for_every_node(cluster, members):
    events = make_batch(200)
    cluster.kill_processes("etcd-0", "coordinator-0")
    cluster.get_api().save_events(events[:100])
    names = cluster.get_pids().keys() - {"node-5"}
    cluster.run_command("local", "down")
    cluster.start_processes(*names)
    wait_for_remedy(cluster, "node-5 has not answered")
    assert members.is_launcher("etcd-1") and members.is_launcher("etcd-2")
    cluster.start_processes("node-5")
    cluster.get_api().save_events(events[100:])
    cluster.bring_up()
    assert_cluster_stores(cluster, events)


def lose_acknowledged_commits(cluster, members, events):
    """Stop all control hosts. Only etcd-0 keeps the commits of events."""
    old_directory = members.save_directory("etcd-1")
    cluster.kill_processes("etcd-2")
    cluster.get_api().save_events(events)
    cluster.kill_processes("etcd-0", "etcd-1", *cluster.list_processes("coordinator"))
    members.replace_directory("etcd-1", old_directory)


@pytest.mark.parametrize("remedy", ["start the absent member", "force the start"])
def test_old_disk_needs_a_remedy(cluster, members, remedy):
    events = make_batch(200)
    lose_acknowledged_commits(cluster, members, events[:100])
    cluster.start_processes("etcd-1", "etcd-2", "coordinator-1", "coordinator-2")
    wait_for_remedy(cluster, "has seen records that the present members lack")
    assert members.is_launcher("etcd-1") and members.is_launcher("etcd-2")
    if remedy == "force the start":
        cluster.run_command("local", "stop", "etcd-1", "etcd-2")
        cluster.run_command("local", "start", "etcd-1", "etcd-2", "--force-start")
        cluster.run_command("recover", "--force")
    else:
        cluster.start_processes("etcd-0")
    cluster.get_api().save_events(events[100:])

    # After the forced start, etcd-0 has applied entries that the others have overwritten.
    cluster.bring_up()
    members.wait_for_voters()
    has_archive = (members.get_directory("etcd-0") / "previous-member").exists()
    assert has_archive == (remedy == "force the start")
    assert_cluster_stores(cluster, events)


def restart_without_unwitnessed_commits(cluster, members):
    """Every node loses the end of its journal, as in a power loss, and keeps the synced parts."""
    node_names = list(cluster.list_processes("node"))
    cluster.run_command("local", "stop", *node_names)
    journals = {
        path: path.read_bytes()
        for name in node_names
        for path in cluster.get_data_directory(name).glob("manifests/*")
    }
    assert len(journals) == len(node_names)
    cluster.bring_up()
    events = make_batch(100)
    lose_acknowledged_commits(cluster, members, events)
    cluster.kill_processes(*node_names)
    for path, contents in journals.items():
        path.write_bytes(contents)

    cluster.start_processes("etcd-1", "etcd-2", "coordinator-1", "coordinator-2", *node_names)
    return events


def test_positions_alone_are_no_proof_before_finalize(new_cluster):
    cluster = new_cluster
    start_previous_release(cluster, "--shards", 2)
    replace_binary(cluster)
    members = EtcdMembers(cluster)
    events = restart_without_unwitnessed_commits(cluster, members)
    wait_for_remedy(cluster, "may have acknowledged before it restarted")
    assert members.is_launcher("etcd-1") and members.is_launcher("etcd-2")
    cluster.bring_up()
    assert_cluster_stores(cluster, events)


def test_two_members_resume_without_commits_that_no_position_shows(cluster, members):
    events = restart_without_unwitnessed_commits(cluster, members)
    api = cluster.get_api()
    wait_until(api.is_ready, "the readiness of a node")
    assert_stored_once(api.export_events(), events)
    cluster.bring_up()
    assert_cluster_stores(cluster, events)


def test_two_members_resume_after_a_writer_crashed_during_a_commit(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    api = cluster.get_api()
    api.save_events(make_batch(1))
    writer_name = cluster.get_status()["shards"][0]["writer"]
    cluster.kill_processes("etcd-0", "etcd-1")
    api.post_events(make_batch(1))
    cluster.kill_processes(writer_name)
    cluster.start_processes("etcd-1", writer_name)

    def get_outcome():
        status = cluster.run_json_command("status", expected_exit_code=None)
        if "may have acknowledged" in json.dumps(status):
            return "no proof"
        return not status.get("coordinator_error", "unknown") and "resumed"

    assert wait_until(get_outcome, "a proof or its failure") == "resumed"


def test_two_members_do_not_resume_without_an_acknowledged_operation(new_cluster):
    cluster = new_cluster
    cluster.bring_up("--shards", 1)
    members = EtcdMembers(cluster)
    old_directory = members.save_directory("etcd-1")
    cluster.kill_processes("etcd-2")
    cluster.run_command("rebalance", "--wait")
    cluster.kill_processes(*cluster.get_pids())
    members.replace_directory("etcd-1", old_directory)
    cluster.start_processes(*cluster.list_processes().keys() - {"etcd-0"})

    def is_refused():
        assert not cluster.get_api().is_ready()
        return "has seen records" in members.read_last_run_log("etcd-1")

    wait_until(is_refused, "the failure of the proof")
