"""Process failures under load."""

import shutil
import signal

import pytest

from harness.events import assert_stored_once, make_batch, make_event
from harness.load import run_load
from harness.waiting import wait_until


def list_urls(cluster, excluded_names=()):
    nodes = cluster.list_processes("node")
    return [node["http_url"] for name, node in nodes.items() if name not in excluded_names]


def assert_event_count(cluster, expected_count):
    """Check that each node reports every event, after later faults than its run's export saw."""
    cluster.wait_until_healthy()
    for name in cluster.list_processes("node"):
        assert cluster.get_api(name).count_events() == expected_count


def test_kill_each_replica_in_turn(cluster, tmp_path):
    with run_load(list_urls(cluster), tmp_path) as load:
        for name in cluster.list_replica_nodes(0):
            cluster.kill_processes(name)
            load.wait_for_acknowledgements()
            wait_until(lambda name=name: cluster.get_replica_state(name) == "down", f"{name} down")
            status = cluster.get_status()
            assert not status["healthy"]
            assert status["shards"][0]["writable"]
            cluster.start_processes(name)
            cluster.wait_until_healthy()
    assert_event_count(cluster, load.acknowledged_event_count)


def test_pause_each_replica_in_turn(cluster, tmp_path):
    names = cluster.list_replica_nodes(0)
    with run_load(list_urls(cluster, excluded_names=names), tmp_path) as load:
        for name in names:
            cluster.send_signal(signal.SIGSTOP, name)
            load.wait_for_acknowledgements()
            cluster.send_signal(signal.SIGCONT, name)
            cluster.wait_until_healthy()
            load.wait_for_acknowledgements()
    assert_event_count(cluster, load.acknowledged_event_count)


@pytest.mark.parametrize("role", ["coordinator", "etcd"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_fail_each_control_process_in_turn(cluster, tmp_path, role, fault):
    with run_load(list_urls(cluster), tmp_path) as load:
        for name in cluster.list_processes(role):
            cluster.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP, name)
            load.wait_for_acknowledgements()
            if fault == "pause":
                cluster.send_signal(signal.SIGCONT, name)
            cluster.bring_up()
    assert_event_count(cluster, load.acknowledged_event_count)


def test_shard_with_two_replicas_down_refuses_writes_retryably(cluster, tmp_path):
    stopped_names = cluster.list_replica_nodes(0)[:2]
    api = cluster.get_api(cluster.list_replica_nodes(1)[0])
    events = make_batch(200)
    with run_load(list_urls(cluster), tmp_path) as load:
        cluster.kill_processes(*stopped_names)

        response = api.post_events(events)
        response.parse_error(503)
        body = response.parse_json(503)
        assert 0 < len(body["unsaved"]) < len(events)
        assert body["unsaved"] == sorted(set(body["unsaved"]) & set(range(len(events))))
        saved_events = [event for index, event in enumerate(events) if index not in body["unsaved"]]
        for event in saved_events:
            timeline = api.get_timeline(event["shipment_id"], "stale", token=body["token"])
            assert timeline["events"] == [event]

        later_events = [make_event(event["shipment_id"], 1000) for event in saved_events]
        assert api.save_events(later_events)["inserted"] == len(later_events)
        wait_until(lambda: not cluster.get_status()["shards"][0]["writable"], "an unwritable shard")
        assert cluster.get_status()["shards"][1]["writable"]

        cluster.start_processes(*stopped_names)
        result = api.save_events(events)
        assert result["inserted"] + result["duplicates"] == len(events)
        assert result["duplicates"] >= len(saved_events)
        load.wait_for_acknowledgements()
    assert_stored_once(api.export_events(), events + later_events)
    assert_event_count(cluster, load.acknowledged_event_count + len(events + later_events))


def test_kill_every_process(cluster, tmp_path):
    with run_load(list_urls(cluster), tmp_path) as load:
        for _ in range(2):
            cluster.kill_processes(*cluster.get_pids())
            cluster.bring_up()
            load.wait_for_acknowledgements()
    assert_event_count(cluster, load.acknowledged_event_count)


def test_node_with_empty_directory_catches_up(cluster, tmp_path):
    wiped_name, *peer_names = cluster.list_replica_nodes(0)
    events = make_batch(1000)
    cluster.get_api().save_events(events)
    with run_load(list_urls(cluster), tmp_path) as load:
        cluster.kill_processes(wiped_name)
        shutil.rmtree(cluster.list_processes()[wiped_name]["data_dir"])
        load.wait_for_acknowledgements()
        cluster.start_processes(wiped_name)
        cluster.wait_until_healthy()
        # With a peer down, writes succeed only if the wiped node counts toward the quorum again.
        cluster.kill_processes(peer_names[0])
        load.wait_for_acknowledgements()

    # With both peers down, it is the only source of the shard's events.
    cluster.kill_processes(peer_names[1])
    stored_events = cluster.get_api(wiped_name).export_events()
    assert_stored_once(stored_events, events)
    assert len(stored_events) == load.acknowledged_event_count + len(events)
